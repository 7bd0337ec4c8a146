# After a restore from an old file, the sweep deleted the only copy of events

Found by an independent tester of the operator's tools.

**How it showed.** The catalog and `backups/` were lost, and the restore was from a file that was a minute old. 57 of 124 events were in neither their topic nor the salvage topic. Their table files were intact, and were swept ten seconds later.
So were the merged files from which `tarn repair` would have mended the restored table.

**Cause.** A restore kept all earlier segments from the sweep, but no table file.

**Fix.** If files reach further than the segments explain, or a table names objects that are gone, the sweep leaves the earlier table files too, until `--release-segments`. The account says so, and asks for a repair.

**Test.** `TestTableFilesWithEventsThatARestoreLacksAreKeptUntilTheyAreReleased` fails without it.

**Cost.** After such a restore, no table file from before it is deleted until the release, also if it has expired or was trimmed, unless its topic is deleted. One more key, which a compactor of an earlier release overlooks. One more read in each pass of the sweep.

**Still open.** Those events are still a hole, and are not in the salvage topic: `TestEventsThatOnlyTableFilesHaveAreSalvaged`. Among them are the last few from before the file, whose entries in it name segments that have been swept since. They can be read from the files, with their offsets. Salvaging them has not been tried.
The restore would have to render their rows, and the layout that it has may be older than they are.
