# An unfinished copy of the bucket took its place

**How it showed.** An independent tester of restores found it. All nodes were stopped, and the bucket was copied in the order of its names. A broker that was started after 95 of 312 objects became ready, though the copy had no event.
The original was refused from then on. Finishing the copy brought back all 4,240 events.

**Cause.** A [takeover](a-copy-beside-a-node-that-cannot-mark.md) looks for the named mark and the last image, which sort before segments and table files.

Such a copy was, byte for byte, a bucket that has lost objects, and that must not keep a cluster from starting.

**Fix.** A starting node stores an empty object whose name sorts after all others, `zz-end`, and notes that in the catalog. A bucket is refused if it lacks both that and the last object that the catalog names:
a table's metadata, or a segment if there is no table yet. So no single lost object stops a start, and a running node can still vouch for a bucket that has lost both.

The first attempt had no note in the catalog. It refused the bucket of an earlier release that had lost just that last object.

A tester of this fix found two gaps. After an upgrade from level 1 no node had stored the object, so `tarn upgrade` now does. And `tarn repair`, which the refusal advised, ran on the copy: it let a node start there,
and with `--accept-loss` made holes of events that the original had. Commands now make the same check as nodes.

**Tests.** `TestAnUnfinishedCopyDoesNotTakeOver` and `TestAnUnfinishedCopyIsRefusedRightAfterAnUpgrade` fail without it. The first now copies in the order of names, as it always said it did. `TestOneLostObjectDoesNotMakeABucketAnUnfinishedCopy` bounds the cost.

**Cost.** One GET at each start. One object and one key, from level 2, which earlier releases overlook, except that their `tarn check` counts the object as unnamed. A bucket that has lost both objects starts no first node, and takes no repair, until an operator stores an empty `zz-end` in it.

**Still open** for a copy that has either object early, because it is made in another order or is a second pass: `TestAnUnfinishedCopyInAnotherOrderDoesNotTakeOver`, which is the earlier test as it was.
That copy is still, byte for byte, a bucket that has lost objects. A missing object is an error, and is never skipped.
