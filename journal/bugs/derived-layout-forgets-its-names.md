# A layout that was derived from files gave names to incomplete columns

**Found by** independent testing of the operator's tools.

**How it showed.** After `tarn restore --from`, in two ways, and with no error.

- `zip` had gone from number to text before the backup, and another field came after it. `count(zip)` was 10 of 160, for good.
- A compacted topic's rows were written again under the backup's layout, which lacked `tip`. `sum(tip)` was 1 for 101, until the backfill.

**The cause.** If any file was newer than the backup's layout, the restore threw that away and took the columns from the file's footer. A footer has no claims and no gains, so every column had the name that it has in the files.
Inference then bound the text to `zip_string`, and never related the two columns.

**The fix.** `shred.Derived` is the one place that makes such a layout, for a restore and for a repair.

- A restore keeps all that the backup's layout knows, and adds the files' further columns.
- Those wait for rows with leftovers from before the newest file.
- A further column such as `zip_string` may be a retyped field's. It and `zip` have no name until every row has been read again.
  By then the field is related to its columns anew, and a column that the lost layout had made is used again. A row whose schema was lost too gets an error.

**Not chosen.** Withholding every name until the backfill would leave the operator nothing to query before accepting a restore. Storing each layout beside the files would be exact, but is a new stored format.

**The cost.** Those names are away before the restore is accepted, and such a table is read once. Two real fields `amount` and `amount_string` wait likewise.
So does a name that had moved before the backup, since a file that the index lacks does not tell which refills it has had.

**Still open,** from reading. If a later JSON Schema is lost with the catalog, new events can have its fields in `_kafka_extra`, with [an error](derived-layout-leaves-columns-unbound.md), until it is registered again.

**Shown by** `TestARestoreFromAFileKeepsANameWhereItHadMovedThoughColumnsCameLater`, `TestARetypedFieldsNameIsNotOnItsOldColumnOnceTheLayoutIsLost` and `TestAColumnThatIsNewerThanTheBackupWaitsForRowsThatARestoreWroteAgain`.
