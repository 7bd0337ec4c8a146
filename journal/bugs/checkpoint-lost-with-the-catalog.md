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

**What the fix broke.** A tester found that a sound bucket of level 1 was called damaged, since there the sweep may delete the checkpoint that the last backup names.
That is now reported only where there is a transcript: `TestAtLevelOneASweptCheckpointIsNoDamage`.

## With the earlier checkpoint gone too

**How it showed.** The producers were still forgotten, and a retry stored twice, if the earlier checkpoint was lost too. The sweep is enough for that in a slow lane. It was the same if a run of idle producers or a segment was lost,
or if no image had one of the entries with its producers.

**Cause.** The restore went back by one checkpoint only. And where it had no state it let the producers resume, though [a repair](../lost-producers.md) holds them in just that case.

**Fix.** It goes back to the newest checkpoint that can be read, or to the lane's beginning. If that gives no state either, the lane holds every producer id of the earlier epochs.

**Tests.** `TestARetryGetsItsOffsetThoughTwoCheckpointsAreLostWithTheCatalog` and `TestProducersThatARestoreCannotHaveAreHeldAndStoreNothingTwice` fail without it.

**Cost.** Availability, after such damage. Every idempotent producer from before the restore is refused in that lane, also one that had nothing in flight, until it restarts, 25 hours pass, or `tarn repair --accept-loss` has run.
The account says so. No format changes: holds are of level 2.

A restore from level 1 has no transcript, and forgets producers as before. So does a partition that has lost acknowledged events, where a producer could never go on from its state.
