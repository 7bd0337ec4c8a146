# After a restore, one topic's setting made another store its events twice

**How it showed.** An independent tester who checked the promises found it. A topic on its defaults shared a lane with one that had `ack.after.transcript=false`. The catalog was lost under load.
After the restore, idempotent producers of the first retried their batches in flight, and 480 and 600 events were stored twice in two runs.

**Cause.** If any partition of a lane may have lost acknowledged events, its producers' state is stale, and the restore dropped the state of the whole lane.

**Fix.** It drops only those partitions' part, from the producers in memory and from the idle ones in the store (`lane.Log.ForgetSlots`). So it does for the slot of a lost topic.

**Cost.** Such a restore reads the lane's idle producers, and writes again the runs that change.

**Test.** `TestARestoreForgetsOnlyTheProducersOfAPartitionThatLostEvents`, in `internal/recovery/restore`.
