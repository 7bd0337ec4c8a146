# A restore from a file forgot the log buckets

**Found by** independent testing of the operator's tools.

**How it showed.** Log buckets were added after a backup was written to a file, and then the catalog and `backups/` were lost. Given the log buckets, the restore said that the cluster had none. Without them it succeeded, lacked ten acknowledged events, and gave their offsets out again.

**The cause.** It believed the file, whatever its age. A file from before the log buckets were replaced did the same.

**The fix.** Every move stores [a deed](../whose-log-buckets.md), and a restore goes by the newest. The same case now brings all ten events back at their offsets.

**The cost.** One listing in each restore, and a few PUTs in each move.

**Shown by** `TestARestoreFromAnOldFileGoesByTheLogBucketsThatTheClusterHadLast`.
