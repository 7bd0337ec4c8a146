# A version that a table never meets took a field's column

**How it showed.** Found by an independent tester of the tables. To turn `order_id` from int to string, a topic was deleted, a second version was registered, and the topic was made again. In the new table `order_id` was an int, and null in every row.
The values were in `order_id_string`.

**Cause.** All versions of a subject got their columns before any event came, and the oldest chose first.

**Fix.** Letting the newest choose first would only move the fault, to a topic that is filled with its old events. So a table without rows or columns stores no columns yet, if a field would get two that cannot copy each other.
Its first events end the wait, in `live` or in a fold, whichever is first. All versions are then planned in the same order as before, and the column of the version that the events name and fit trades its name with the oldest's (`shred.NameRivals`).
Ids, plans and fills are as they were, so the stored format is too, and a repair ties the versions to the same columns. Plain JSON counts for the latest JSON Schema, in the fields where its values fit that and not the oldest. At first it always did: an independent tester of the fix found that JSON of the older version then lost its column. A table that has rows never waits, since they may need a backfill.

**Tests.** `TestAVersionThatANewTableNeverMeetsTakesNoColumn`, `TestAJSONSchemaThatANewTableNeverMeetsTakesNoColumn`, `TestJSONIsGivenBackFromColumnsThatHaveTradedNames`, `TestTheFirstEventsVersionHasTheColumnOfItsFieldsName`, `TestATableWaitsForEventsOnlyIfItIsEmptyAndANameIsInDoubt`.

**Cost.** Until such a table has an event, a query that names one of its fields is an error, and each load of it parses its schemas again. Its first file is written twice.
If one subject has several record types that want a name for different types, the first that is produced gets it, and no longer the first that was registered.

**Still open.** The oldest version keeps the name before format level 3, and if a node of `d8df9b6` makes the layout. It does if the first events follow no version that is live, as with a null value
(`TestAVersionThatANewTableNeverMeetsTakesNoColumnThoughItsFirstValueNamesNoSchema`, expected to fail): waiting on would need a way to tell those rows from ones that await a backfill.
It does in a field that the first plain JSON lacks, or has inside a list or a map. And it does with a JSON Schema that describes no object, or with `table.columns=schema`. Nothing looks at such plain JSON before its row is written, so a table that waited would show rows without columns.
