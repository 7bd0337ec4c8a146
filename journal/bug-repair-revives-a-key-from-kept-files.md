# A repair brought a deleted key back from files that a restore had kept (open)

**Who found it.** It was a known exception to promise 137. Independent testing of the operator's tools showed it on real processes.

**How it showed.** After a restore a key was deleted, and compaction dropped its value. The table's file was then lost and repaired, and the key was back.

**Cause.** A repair leaves out the rows for which some source has a later tombstone. The files that a restore keeps outlive those sources.

**What failed.** We first let no tombstone go while a restore's files were kept. That passed in the simulation, where the tombstone had a file of its own.
On real processes it was in the lost file, and the key came back all the same.

**What failed next.** Then a kept file gave rows to a compacted run only while a snapshot still named it, or if the partition had had nothing since (`be9deaa1`).
Independent testing of that fix found that it gave up 99 live keys which a kept file held, in a topic that never had a tombstone. Losing keys is worse than reviving one, so it was undone.

The same testing revived a key in three more ways. A restore from an old file takes rows from kept files, or from a segment that a slow table keeps, though a sound compacted file is there. A repair takes them from such a segment too.

**Left to try.** Record in a table's root how far tombstones have been dropped, and judge every source by that. In a restore, let a newer file's compacted offsets beat older rows.

**Tests.** `TestARepairBringsNoDeletedKeyBack` and `TestARestoreFromAnOldFileBringsNoDeletedKeyBack` are expected to fail.
