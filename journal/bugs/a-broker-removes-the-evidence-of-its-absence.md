# A broker forgot that it had been away, and let an old commit undo a later one

**Who found it.** CI. `TestPausedCoordinatorCannotOverwriteNewerOffsets` failed once: a commit of 7 that had waited through a pause was acknowledged, after 100.

**Cause.** From the log and the code: the pause ended the broker's lease, but was a little too short for its own clock to notice. So it knew of its absence only because another broker had stayed in the routing, and that verdict stays open until it is back.
The other had just been killed. The broker closed one old connection, took the dead one out of the routing 17 ms later, and then saw what looks like a stall of the catalog, which does not count.

**Fix.** A broker takes another out only while it is listed itself, at the revision that it knows.

**Cost.** In that case the dead broker goes with its lease, up to two seconds later.

**What is left.** The verdict is still withdrawn if every other broker's lease ends before this one is back. And since any broker now answers OffsetFetch, that test no longer waits until the woken broker coordinates.

**Test.** `TestABrokerThatIsOutDoesNotRemoveTheEvidenceOfItsAbsence`, in `internal/stream/route`.
