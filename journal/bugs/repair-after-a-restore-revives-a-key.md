# After a restore from a file, a repair brought a deleted key back

**How it showed.** Independent testing of [hole maps](repair-revives-a-key-from-kept-files.md) found it. The backup named a file that had been compacted again, and swept with its map. The repair took its rows from a slow table's segment.

**Cause.** Only the file's own map was read, and a missing one counted as empty.

**Fix.** Without its own map, a compacted file is judged by all its table's maps. So is any file of a compacted topic that is gone. Such a repair reads them all once.

**Test.** `TestARepairAfterARestoreFromAnOldFileBringsNoDeletedKeyBack`.
