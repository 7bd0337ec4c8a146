# A new era waited for a node that was dead

No event is claimed until an image has the era. Two faults held that image up.

## A dead compactor had the turn

**Found by** the independent check of the promises. A compactor died and the catalog restarted, and the first acknowledgement took 15 to 16 s.

**Cause.** The turn to copy entries has a patience of 15 s, doubled for each holder that stored nothing, since as a rule nobody waits for it.

**Fix.** While producers wait, it is 0.6 s, as for keys. It still doubles, and still grows with the usual wait, so slow nodes do not keep taking it from each other. The same case now takes 1.8 s.

**Test.** `TestProducersDoNotWaitForACompactorThatDiedAsTheClusterStarted`.

## The catalog had lost the holder

**Found by** a test of put-backs under load, in which a paused broker once hung. The cause was played in virtual time, and not on real nodes.

**Cause.** The node found a change of the turn in its socket, which the catalog had since lost. Its mirror laid that over every read with a lower revision, so it could never take the turn.

**Fix.** A read that is older than what was watched before it began drops all that was watched. It costs nothing.

**Test.** `TestANodeTakesTheTurnFromAHolderThatTheCatalogHasLost`.
