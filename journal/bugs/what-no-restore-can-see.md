# What no restore can see (one narrowed, the rest open)

**Who found them.** Independent testing of restores and of the operator's tools. Each is a known issue with a test that is expected to fail. This is what was tried, and why the rest stays.

## Lost or damaged images undo a confirmed change (narrowed)

Each value is in two images, but the second comes only with the next change. Until then one lost object and a lost catalog let a denied user read again.
The first image of a change to topics, schemas, users or quotas is now stored twice before that is confirmed: `TestNoOneObjectThatIsLostWithTheCatalogUndoesAConfirmedDenial`. It costs such a change the slower of two PUTs.
A deletion counts too, since every change rewrites a key of its family. A group's reset still gets one copy.

With every copy lost, the bucket is the one from before the change. With every copy damaged, the account says so, but nothing has the value.

## The newest segment is lost, or the store hides objects throughout

The restore then gets the same answers as from a cluster that died a moment earlier. There it must leave no hole, since offsets are promised to be dense. So it cannot leave one here.
A second copy of every segment would move the limit to two lost objects, for twice the log's PUTs and bytes. That was not built.

## A hole though nothing was lost

This is the other side of the same blindness. A later segment is in the bucket, and an earlier one is not. Either that never arrived, and nobody has seen their offsets. Or both were acknowledged, and it was lost.
The buckets are the same, and the catalog is gone. So any rule fails one of `TestARestoreLeavesNoHoleForASegmentThatNeverArrived` and `TestTheOffsetsFromALostSegmentOnBecomeAHoleAndTheEventsAreSalvaged`.
We keep the hole: consumers pass over it, while a reused offset loses them an event. Only an object that is stored between commit and acknowledgement could tell, and [one more round trip there](frozen-node-acknowledges-after-a-restore.md) broke the promises about failover.

## A frozen node acknowledges after a restore

If its own clock stood still and the store's dates mislead it, the node sees just what it would without a freeze. Only a look for the end marks *after* each PUT can tell.
We built that, by ending `Leased` with `lookNow`, and ran the simulation once each way. Its store takes 10 to 150 ms.

| A consumer that commits after each poll | The lease | A look after each PUT |
|---|---|---|
| From producer to consumer, p50 and p99 | 232 and 409 ms | 673 and **997 ms** |
| A commit, p50 | 81 ms | 223 ms |

That uses up the promised second at 200 events/s, on a store with no slow requests. We did not keep it: it would break a promise in plain use, for a fault that takes a restore, a frozen site and misleading dates together.
Looks that are not shared [failed too, and the bug was narrowed in another way](frozen-node-acknowledges-after-a-restore.md).

## An unfinished copy at the bucket's own address

Its bytes and address are those of the bucket after it has lost objects, on which nodes must start and take events. After one such event the original must be refused. So an audit of names at the start cannot help.
Left to try: the marks' `Last-Modified`, which [most copies change](../bucket-move.md), as the sign that calls for such an audit. The store's interface has no dates yet.
That could only narrow it. Replication keeps those dates, so its unfinished copy answers every request as the damaged bucket would, and any rule that refuses the one keeps a cluster down on the other.
