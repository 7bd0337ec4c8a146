# A lock that is held across a call can stop the simulation

**Found by** CI, on work that was later set aside: `TestAStarvedFleetMakesNoMoreWorkAndRecovers` ran for 1,200 s, and a starved librdkafka 2.6 got no more connections.

**The causes,** as [that work inferred them](../set-aside/bug-tests-that-fail-by-chance.md), are not in this code.

- Simulated time stands still while a goroutine waits for a mutex whose holder waits for a call. That work's preloads shared a GET through a `sync.Once`. These do not.
- That work flushed sooner, so on a store without delay the producer could keep up, and was rightly given nothing. Here the test has no case for 2.6, and its producer starves on such a store too: it had its connections within 3 s, in four runs of four. So the test is as it was.

**The same mistake** was here in one other place that that search listed. The veto of stale changes held a mutex while it read the routing, so one commit of a request also waited past its context for another's read.

**The fix.** The veto holds no lock. Two commits at once may now both ask for the routing.

**Test.** `TestACheckOfAStaleVetoDoesNotWaitForAnother`.
