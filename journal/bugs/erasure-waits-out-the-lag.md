# An erasure waited for the next fold

**Found by** independent testing of tables.

**How it showed.** With `table.lag.ms=900000`, an erasure of a recent event was still not hidden after 150 s.

**Cause.** Only rows in files can be erased. The fold was hurried for DeleteRecords and `retention.bytes`, but not for an erasure.

**Fix.** The folder asks the committer's question, whether anything but an engine waits for the table, and ends the table's rest if so.

**Cost.** Such a table is folded at the default pace until its erasures are over. An event behind an open transaction still waits for that to end.

**Test.** `TestAnErasureDoesNotWaitOutALongTableLag`.
