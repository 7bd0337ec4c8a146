# A broker left the routing when the store turned late for everybody

**Found by** CI: `TestNobodyMovesWhenTheStoreIsUnevenlyLateForAll` failed once. It failed in 3 of 1,200 further runs.

**How it showed.** Every write began to take between 0.8 and 7.8 s. Nine seconds later one broker said that the store did not answer it, and gave up its lanes for four seconds.

**Cause.** A broker's patience was the larger of two times: four seconds plus three times what a peer had needed, or one and a half times its own slowest recent answer. When a store has just turned late, only its quickest answers have come in, so both are too short. A lucky peer and a few unlucky probes were enough.

**Fix.** The two times are added, up to the same limit of 12 s. The test then passed 4,000 runs of 4,000, unchanged.

**Test.** `TestAStoreThatHasJustTurnedLateIsNotTakenForSilent`, which needs no luck.

**Cost.** A broker that has really lost the store leaves later by one and a half times its slowest recent answer: about 0.3 s where answers took 200 ms.
