# An emptied bucket stayed too large, depending on the moment at which its load had stopped

**Found by** CI. `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` failed once with the race detector, after a time that fits a wait which ran out.
Its message was not kept and that failure was not reproduced, so the cause is inferred from a run that passed narrowly. The suite's summary now repeats a failed test's messages, and the test says which condition is unmet.

**Cause.** An idle band kept three things until it was written again, or for a day:

- Spills that its tables had long since folded. Only a checkpoint drops them, and the last was often made while the tables lagged.
- Up to 63 entries, whole, in a backup. That bound was [chosen for a lane's entries](quiet-lanes-swell-the-backup.md), and a band's hold sixteen lanes.
- All entries since the last checkpoint, if routing moved the band as its load ended. The next broker opens a band only to write it.

**Fix.** A quiet band is also checkpointed from 32 KiB of entries on, and once more when its tables have caught up with its spills. Its handover waits for both, unless a write comes or the broker drains.

| One run each, with the race detector | Checkpoints | Backups | Bucket, of 901 KB | Wait, of 120 s |
|---|---|---|---|---|
| Before, five cores | 470 KB | 195 KB | 813 KB | 74 s |
| Before, three cores | 179 KB | 200 KB | 527 KB | 72 s |
| After, four cores | 42 KB | 399 KB | 589 KB | 52 s |
| After, four cores | 42 KB | 108 KB | 299 KB | 51 s |

The test ends at the first look that is within its limit, so its backups may not all have been taken anew.

**Cost.** Up to two checkpoints each time that a band falls quiet. One with spills reads its tables' roots every 5 s, and stays in memory for five minutes and not two.
Spills still stay if the tables take longer than that, or if the sequencer restarts meanwhile.

**What is not mended.** The test also wants a merge during its faults. With its retention of 20 s a file may span 5 s, which is the time between two folds, so few files can be merged at all.
On five cores it saw three merges, on four it saw three and over fifty, and on three cores none, which fails it. A least span of 20 s should give many, but would weaken the documented bound on a file's span, and was not built.

**Tests.** `quiet_test.go` in `internal/stream/sequence` has one for each of the three.

**What the fix broke.** `TestEveryKindOfDamagedKeyIsNamedAndMended` failed. A band's newest entry stays in the catalog, but once a checkpoint covered it no backup had it whole, so a repair could not mend it. Backups now keep that one entry whole.
