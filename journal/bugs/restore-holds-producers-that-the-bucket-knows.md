# A restore held producers whose state was in the bucket

**Who found it.** The test suite. `TestARetryGetsItsOffsetThoughTwoCheckpointsAreLostWithTheCatalog` failed in 2 of 100 runs here, and in 3 to 8% elsewhere.

**How it showed.** The catalog was lost with a lane's two newest checkpoints. After the restore a retry was refused, and its producer held until a repair accepted the loss.

**Cause.** It was the product's. The restore goes back to an earlier checkpoint, and applies the entries since. A backup has those before its own checkpoint without their producers, and is stored before the image that has them whole.
If the catalog was lost between the two, the restore followed claims only from that backup on. It read the checkpoints' trails only for tables.

**Fix.** A lane whose producers lack an entry asks `copies.FindEntries`, [as a table does](recovery-gives-up-events-that-have-a-copy.md). Trails and claims have their entries whole.

An earlier fix stored the image first, and let the backup wait for at most 10 s. That leaves the window open whenever the transcript is slower, and changed which images were deleted.

**Cost.** Such a restore reads the lane's trail and, if that is not enough, every segment's trailer. One that lacks nothing reads no more than before.

**Tests.** `TestARetryGetsItsOffsetThoughOnlyABackupHasItsEntryAndEveryCheckpointIsLost` holds the window open, and so fails every time without the fix. The first test is unchanged.
