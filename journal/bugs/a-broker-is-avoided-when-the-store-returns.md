# A healthy broker was avoided when the store came back

Probe rounds and the tests named here are gone. [Vitals](../vitals.md#the-old-tests-and-what-holds-their-promises) names their successors.

**How it showed.** `TestNoBrokerLeavesWhenTheStoreIsDownForAll` failed once on a starved machine. Three seconds after the store had returned, a broker was avoided for it (1021 ms against 376 ms),
and it closed the connection of the test's reader. An independent tester asked whether that verdict was right. One such run cannot tell, but the bug needs no starved machine:
among three equal monitors in virtual time, a store that hung for all got one of them avoided in 15 of 100 runs if the calls that hung were lost, and in 1 of 100 if they went on afterwards. That breaks promise 110.

**Cause.** A probe that the outage held up takes up to 3 s, and then counts in its node's reading for 1.5 s. Probes are few while they are slow, so each node's reading recovers at another moment.
The last could be over a second behind the others, which is enough for a verdict.

**What was tried first.** While every node measured a second or more for a signal, and for 6 s after that, this signal got nobody avoided (`a7468f4`). None of 800 such runs then had a verdict.
But an independent tester of the fix left one broker 600 ms from the store after an outage. It was not avoided within a minute in five runs of seven, where it used to be in under 5 s:
by reading, the outage raises what a node takes for usual, so only the examination that follows it can find that node, and the excuse covered all of that. A store that hung for 3 s in every 8 had the same effect.

A slow broker that stays in use is worse than a healthy one that is left out for 15 s, so the fix was undone. Neither costs an answer.

**Fix.** The excuse is back, with a mend for each of those two cases. A judge writes a doubt for a node that is slow but excused, so the examination outlasts the excuse.
And the excuse covers only 5 s of being slow, summed over outages that are less than 6 s apart, so a row of them cannot renew it for ever.

Among three monitors in virtual time, with outages of 1.5 to 40 s, single and in rows, a healthy node was avoided in 48 of 2,800 runs before, and in none after.
In 1,800 of those runs one node stayed 600 ms from the store, and it was avoided in every one.

**Tests.** `TestNobodyIsAvoidedForWhatIsLeftOfAnOutage` and `TestNobodyIsAvoidedWhenTheStoreReturns` fail without the excuse, and `TestANodeThatStaysSlowAfterAnOutageIsAvoided` without the judge's doubt.
`TestASlowNodeIsAvoidedThoughOutagesKeepComing` is for the limit of 5 s.

**Cost.** A node that is really slow after an outage is avoided about 4 s later: in those runs after 6 s and at most 9, where it took 2 s and at most 6. While the store hangs for 3 s in every 8, it takes up to 14 s.
Any reason that all nodes measure at a second or more counts as an outage, also the waits of compactors that are all overloaded. No format changes.

**Still open.** Only verdicts are stored, so a judge that starts just after the outage, or one of an earlier release, can still give the wrong verdict. So can any, once a long row of outages has used up a node's 5 s.
It costs time only. `TestAJudgeThatStartsJustAfterAnOutageAvoidsNobodyForIt` shows the first, and is expected to fail.

**An older hole.** With real nodes on a busy machine, the tester's slow broker was avoided 6 to 8 s after the outage in ten runs of twelve, and not within 16 s in the other two.
One of those was traced: the outage's own doubts ran out a second after the store had returned, while all three still measured alike, so nobody had been excused.
A node that has got used to slow calls raises no new doubt, and nothing else starts an examination. A mend needs examinations without a doubt, and was not tried. It costs time only.
`TestANodeThatHasGotUsedToASlowStoreIsAvoidedWhenTheOthersRecover` shows it, with or without the excuse, and is expected to fail.

**With rationed probes.** `6131495` made a long examination probe once a second, and look back on five seconds. With it, single outages still got no healthy node avoided in 320 runs, and the slow one in all of 320.
But a store that hung for 3 s in every 8 got a healthy node avoided within 40 s in 22 runs of 80, where it was none of 200 without the ration, and 10 of 200 with neither change. So the ration was undone.
