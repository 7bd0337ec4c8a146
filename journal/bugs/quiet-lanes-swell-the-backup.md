# An emptied bucket stayed too large, if its lanes had stopped just short of a checkpoint

**How it showed.** `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` failed once in the full suite. Without the race detector, on twelve shared cores, it then failed six times of six, also on the code from before that day.
The bucket kept 1.0 MB against a limit of 0.9, and four fifths of that was one backup. Found by that test.

**Cause.** A lane was checkpointed only by its number of entries, up to 256, and a backup holds all since the checkpoint whole, for their producers. So the size depended on where in that period the load ended:
these runs left 3,900 to 4,900 entries in 22 lanes, which had begun together.

**Fix.** A lane that has been quiet for 15 s is checkpointed if it has 64 entries or more since the last time. The test is unchanged.

**Cost.** A checkpoint each time that a lane falls quiet or moves away, and at most one for 64 entries.

**Test.** `TestALaneThatFallsQuietWithManyEntriesIsCheckpointed`, in `internal/stream/ingest`.

**What the fix broke.** With no compactor each such checkpoint adds a spill, and an independent tester showed that a topic which is written in bursts was then refused up to four times sooner.
None is now made once the lane has a thirty-second of `--max-backlog`: `TestQuietLanesCheckpointsTakeLittleOfTheBacklog`.
