# A paused node heard late of a lost stamp, and hung

**Found by** the test of put-backs under load, on a very busy machine. The one surviving broker, which had been paused, said for two minutes that it was waiting for a new era.

**Cause.** The messages of a paused node's watch wait in its socket. After a put-back the watch and the mirror's read are both held until the node has checked the catalog and begun an era. Only then did it hear of a stamp that the catalog had lost.
The fence compares the newest stamp that a node knows, so it refused every write, and the era got no image. Nothing was logged, since the recorder takes a conflict to mean that another node was first.

As a rule some later check of the marks sealed the catalog within seconds. But the patrol of a node that has not renewed its lease for ten seconds takes its own conflict for another node's patrol, and checks nothing.

A lost beginning or end of an era is never unlearned either, and held up events in the same way.

**Fix.** Whenever a node is held up, by a refused commit or between two eras, it makes sure that the catalog has the stamp and the era that it remembers.
A lost stamp seals the catalog, as it does when the node hears of it before its check. A lost change of era stops the node, which starts afresh.

**Evidence.** With a pause of 11 s before the copy, and 2 s more of lost history, a real broker was fenced by a lost stamp in 6 of 6 runs. All six catalogs were sealed in the end, so the endless wait itself was played only in virtual time.

**Not chosen.** The [earlier guess](a-new-era-waits-for-a-dead-node.md) mends the mirror, but not what a node has learned from it.
To end every watch at a lapse would miss the changes that a mirror already holds, and make all nodes read everything again just when they are overloaded.

**Cost.** The read that follows a refused commit has four more small keys. There is no further call.

**Tests.** `TestANodeThatHearsLateOfALostStampSealsTheCatalog` and `TestANodeThatHearsLateOfALostEraStops`.
