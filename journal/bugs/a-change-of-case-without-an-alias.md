# An Avro field whose name changed only in case lost its older values under that name

**Found by** independent testing of the fixes to tables.

**How it showed.** `userid` became `userId`, with no alias. `WHERE userid = 7` then found 100 rows of 200.

**Cause.** The two shared a column, but counted as two fields of one name. So the name passed to the later one, which older rows lack.

**Fix.** Names that differ only in case are one field, unless a version has both. That costs nothing, but SQL now shows the older value where an Avro reader with the new version gives the default.

**Test.** `TestAnAvroFieldWhoseNameChangesOnlyInCaseNeedsNoAlias`.
