# A2, P6: a lost checkpoint stopped its lane until an operator came

**How it showed.** A lane's checkpoint object was deleted while all its events were in the table. After a broker's restart the lane took no write.

**Cause.** `tarn repair` could [open such a lane](../lost-producers.md), but nothing ran it. And it held every producer that had an id by then, even the new one whose first batch had met the damage.

**Fix.** A broker that keeps failing to read a lane's producers makes that same plain repair itself. It accepts no loss. From level 2 a checkpoint records a bound on its
producers' ids, so newer producers are not held.

The other two cases of A2: a lost manifest is [rebuilt](v4-damaged-manifests.md). A lost spill is [written again by a compactor](a2-lost-spill-waits-for-an-operator.md). A lost segment is lost events, which stay an error until an operator accepts that.

**Tests.** `TestALaneThatLostItsCheckpointOpensWithoutAnOperator`, `TestHoldSparesAProducerThatIsNewerThanTheLostCheckpoint`.

**Cost.** One field more in a checkpoint's key. The lane is shut for about 30 s. If the object comes back later than that, its producers stay held until they restart, 25 hours pass
or the loss is accepted: the price of never storing a retry twice. At level 1 there is no hold, so the lane opens only if the state can be derived or a broker remembers it.
