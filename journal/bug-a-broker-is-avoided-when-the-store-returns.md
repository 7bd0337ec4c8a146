# A healthy broker was avoided when the store came back

**How it showed.** `TestNoBrokerLeavesWhenTheStoreIsDownForAll` failed once on a starved machine. Three seconds after the store had returned, a broker was avoided for it (1021 ms against 376 ms),
and it closed the connection of the test's reader. An independent tester asked whether that verdict was right. One such run cannot tell, but the bug needs no starved machine:
among three equal monitors in virtual time, a store that hung for all got one of them avoided in 15 of 100 runs if the calls that hung were lost, and in 1 of 100 if they went on afterwards. That breaks promise 110.

**Cause.** A probe that the outage held up takes up to 3 s, and then counts in its node's reading for 1.5 s. Probes are few while they are slow, so each node's reading recovers at another moment.
The last could be over a second behind the others, which is enough for a verdict.

**Fix.** While every node measures a second or more for a signal, and for 6 s after that, this signal gets nobody avoided. None of 800 such runs then had a verdict, with outages of 1 to 70 s.

**Test.** `TestNobodyIsAvoidedForWhatIsLeftOfAnOutage` fails without it.

**Cost.** A node that is really slow after such an outage is avoided up to 6 s later. While the store takes over a second for all, none is avoided for taking longer still.
A judge that starts within those 6 s, or one of an earlier release, knows nothing of the outage, and can still give the wrong verdict. It costs time only.
`TestAJudgeThatStartsJustAfterAnOutageAvoidsNobodyForIt` shows it, and is expected to fail.
