# A repair brought a deleted key back from files that a restore had kept (narrowed)

**Who found it.** It was a known exception to promise 137. Independent testing of the operator's tools showed it on real processes.

**How it showed.** After a restore a key was deleted, and compaction dropped its value. The table's file was then lost and repaired, and the key was back.

**Cause.** A repair leaves out the rows for which some source has a later tombstone. The files that a restore keeps outlive those sources.

**What failed.** We first let no tombstone go while a restore's files were kept. That passed in the simulation, where the tombstone had a file of its own.
On real processes it was in the lost file, and the key came back all the same.

**What failed next.** Then a kept file gave rows to a compacted run only while a snapshot still named it, or if the partition had had nothing since (`be9deaa1`).
Independent testing of that fix found that it gave up 99 live keys which a kept file held, in a topic that never had a tombstone. Losing keys is worse than reviving one, so it was undone.

The same testing revived a key in three more ways. A restore from an old file takes rows from kept files, or from a segment that a slow table keeps, though a sound compacted file is there. A repair takes them from such a segment too.

**Not built.** To record in the root how far tombstones were dropped. That tells which sources are suspect, but not which of their rows. In any topic that ever dropped a tombstone, it would again choose between losing live keys and reviving dead ones.

**Fix.** What was missing is where the lost file's holes were. So every file with compacted holes now has a *hole map* beside it, stored before it is proposed and swept with it. A repair takes no row where the file's map has a hole, and any source's row elsewhere.
For offsets that no known file has, as in a restore from an old backup, all the table's maps count, and a file with rows that one of them drops is not taken as it is. Losses in a compacted file are now reported exactly, too.

**Tests.** `TestARepairBringsNoDeletedKeyBack` and `TestARestoreFromAnOldFileBringsNoDeletedKeyBack`. Both also keep a live key.

**Cost.** Each compacted file takes one more PUT, of about two bytes for each stretch of holes, and its runs with holes are decoded once more. That was not measured.

**What remains.** A file that is lost before [scrubbing has made its map](compacted-files-stay-without-a-hole-map.md): `TestARepairWithoutAHoleMapBringsNoDeletedKeyBack`. No object then says which row was deleted.
