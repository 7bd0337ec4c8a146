# A restore forgot a lane's producers if its newest checkpoint was lost too

Found by an independent tester of the operator's tools.

**How it showed.** A checkpoint's object was deleted, and then the whole catalog was lost under load. After the restore 93 events were there twice. The account said that the topic's producers
were forgotten, but not why: its `DAMAGE` did not name the object.

**Cause.** A restore took the producers from the newest checkpoint or not at all, though the one before it and the entries since then tell the same.

**Fix.** If the newest checkpoint's producers cannot be read, the account says so, and the restore starts from the checkpoint before it in the images. As always, the state is kept only if every entry follows,
and it ends exactly where the restored events do.

With three such losses in a run, under 600 events/s of librdkafka, 104 events were stored twice before the fix, and none after it.

**Cost.** A restore reads each lane's producers twice. With such damage it reads the images once more, and takes a second look after `--quiet-for`.

**Test.** `TestARetryGetsItsOffsetThoughItsCheckpointIsLostWithTheCatalog`, in `internal/recovery/restore`. It was later seen to fail without the fix.

## Still open

The producers are still forgotten if the earlier checkpoint is gone too, as `TestARetryGetsItsOffsetThoughTwoCheckpointsAreLostWithTheCatalog` shows. By reading, it is the same if a run of idle producers is lost,
if those runs or a hold differ between the two checkpoints, or if no image has one of the entries between them with its producers. The account names the topics, and the operator accepts it.
A tester showed that the sweep is enough for that: a slow or quiet lane, whose earlier checkpoint is over about eleven minutes old, has nothing to go back to.

Going further back was only argued. It would narrow the case and not close it: the sweep deletes old checkpoints, and segments have no sequence numbers.

**What the fix broke.** A tester found that a sound bucket of level 1 was called damaged, since there the sweep may delete the checkpoint that the last backup names.
That is now reported only where there is a transcript: `TestAtLevelOneASweptCheckpointIsNoDamage`.
