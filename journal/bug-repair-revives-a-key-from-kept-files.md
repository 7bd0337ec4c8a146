# A repair brought a deleted key back from files that a restore had kept

**Who found it.** It was a known exception to promise 137. Independent testing of the operator's tools showed it on real processes.

**How it showed.** After a restore a key was deleted, and compaction dropped its value. The table's file was then lost and repaired, and the key was back.

**Cause.** A repair leaves out the rows for which some source has a later tombstone. The files that a restore keeps outlive those sources.

**What failed.** We first let no tombstone go while a restore's files were kept. That passed in the simulation, where the tombstone had a file of its own.
On real processes it was in the lost file, and the key came back all the same.

**Fix.** An object from before a restore gives rows to a compacted run only if no tombstone can be missing: a snapshot still names it, or the partition has had nothing since. The promise has lost its exception.
Refusing all kept files would be simpler, but would lose a file whose inputs were replaced a minute ago.

**Cost.** After the grace period, such a run is reported lost although a kept file has its rows among others. It would be lost in a cluster that was never restored, too.
Within the grace period it is lost only if the older snapshots are gone as well, as after an earlier repair of that table.

**Tests.** `TestARepairFromFilesThatARestoreKeptBringsBackNoDeletedKey` and `TestARepairUsesAKeptFileWhileTheTombstonesAfterItAreInTheBucket`.
