# After a move, a restore took the original bucket (narrowed)

**How it showed.** Independent testing of the operator's tools found it. The catalog was lost after a move, and the restore was given the old address. Its account said that no acknowledged event was lost, and offset 1 went to a second event.

**Cause.** Only the catalog knew of the move.

**Fix.** Before any node can start on the copy, `tarn move` stores a *moved mark* in the original: the name of a mark that only the copy has. Whatever reads marks refuses a bucket whose own are all older.
It finds the original at the addresses in the catalog, or by `--old-s3-endpoint`, and writes only where it has first listed this cluster's marks.

**Not taken.** A plain "moved to" object. Replication that is still running would copy it into the new bucket, and it would have to be deleted for a move back. A mark that is compared needs neither care.

**Tests.** `TestARestoreRefusesTheBucketFromBeforeAMove`, which also replicates and moves back, and `TestACopyOfTheBucketIsUsedOnlyAfterAMoveThatFindsEveryObject`.

**Cost.** A move away from a dead address takes 15 s longer. To restore from the original after the new bucket is lost, an operator deletes `cluster/moved/`.

**What remains.** An original that the move cannot write to is, byte for byte, the bucket of a cluster that was stopped and never moved, and that must be restorable. So no restore can refuse it.
The move could refuse instead, but the documented move of a store that has only got another address has no original to reach. It says so and goes on, unless it was told how to reach one: then it fails.
