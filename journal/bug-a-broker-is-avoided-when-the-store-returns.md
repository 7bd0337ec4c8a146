# Open: a healthy broker can be avoided when the store came back

**How it showed.** `TestNoBrokerLeavesWhenTheStoreIsDownForAll` failed once on a starved machine. Three seconds after the store had returned, a broker was avoided for it (1021 ms against 376 ms),
and it closed the connection of the test's reader. An independent tester asked whether that verdict was right. One such run cannot tell, but the bug needs no starved machine:
among three equal monitors in virtual time, a store that hung for all got one of them avoided in 15 of 100 runs if the calls that hung were lost, and in 1 of 100 if they went on afterwards. That breaks promise 110.

**Cause.** A probe that the outage held up takes up to 3 s, and then counts in its node's reading for 1.5 s. Probes are few while they are slow, so each node's reading recovers at another moment.
The last could be over a second behind the others, which is enough for a verdict.

**What was tried.** While every node measured a second or more for a signal, and for 6 s after that, this signal got nobody avoided (`a7468f4`). None of 800 such runs then had a verdict.
But an independent tester of the fix left one broker 600 ms from the store after an outage. It was not avoided within a minute in five runs of seven, where it used to be in under 5 s:
by reading, the outage raises what a node takes for usual, so only the examination that follows it can find that node, and the excuse covered all of that. A store that hung for 3 s in every 8 had the same effect.

A slow broker that stays in use is worse than a healthy one that is left out for 15 s, so the fix was undone. Neither costs an answer.

**Test.** `TestNobodyIsAvoidedForWhatIsLeftOfAnOutage`, expected to fail. `TestNoBrokerLeavesWhenTheStoreIsDownForAll` can meet the bug, rarely.
