# A restore from a file gave out the offsets of erased and aborted events again

**Found by** independent testing of the operator's tools.

**How it showed.** A partition's newest five events were erased, and the catalog was restored from an older file. New events got their offsets, and a consumer that had read that far missed five without an error.

**Cause.** The restore learnt how far a table had got from its files' footers. A file that is all holes has no object.

**Fix.** It also reads the ranges of the snapshots that may be newer than its log objects (`restore/ranges.go`). Every snapshot with holes has those, and they count wherever a file's ends do.

**Not chosen.** Hole maps say nothing of aborted events. An object for each file without rows would not help data that is stored already.

**Cost.** One small read for each such snapshot. No format changes.

**Test.** `TestARestoreFromAFileGivesOutNoOffsetOfAFileWithoutRows`.
