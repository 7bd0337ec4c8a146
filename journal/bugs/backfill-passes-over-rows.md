# A backfill passed over rows, and called their files done

**Found by** independent testing of the tables. In both cases `price` went from long to double, and `sum(price)` was 550 for 1,050, for good, with no error and no pending rows.

## Rows without a schema id

**The cause.** An old row was read as a new value is, under the subject's last four live versions. If its own was not among them, it kept its cells and got no error.

**The fix.** No file says which version typed a row, but its cells do. The backfill tries each version whose columns the file has, and keeps those that give all the old cells.
If they disagree on the new ones, the row gets an error. So does any row that the backfill finds no plan for, or gives up as too costly.
Trying every version for *new* values was not chosen: deleting a version is how users settle two that read the same bytes differently.

**Tables that were left wrong.** The index does not tell framed rows from others. So at the upgrade, a table is read again if it has had a backfill from a version that is no longer among the four,
and the columns that this filled give up their names meanwhile. That also hits tables whose rows all name their schema, for about 70 minutes a terabyte. Keeping the names would have kept the short sums.

**The cost.** Such a row takes one walk for each version that its file can have known, where it took up to five.

## `table.columns=none`

**The cause.** Under that setting nothing counted as behind, so every name returned, and the backfill stopped.

**The fix.** The setting is for new values. Rows from before it go on catching up, and names wait for them as ever. Later rows are left alone, and take no name away.
Keeping the names away was the alternative, but only the end of the setting would have brought them back.

Files under `none` used to claim no refill at all, so that a tombstone got its key's text once columns returned. Such a tombstone now counts as a row with leftovers.

**The cost.** The setting no longer stops a backfill; `--backfill-mib-s 0` does. Files that an earlier release wrote under `none` are read once, if the table has ever had a refill, and names wait for that.

**Shown by** `TestRowsWithoutASchemaIDCatchUpOnceTheirVersionIsFarBack`, `TestAnOldRowWithoutASchemaIDKeepsToItsVersion`, `TestARowThatABackfillCannotReadGetsAnError`,
`TestRowsThatAnEarlierEditionsBackfillPassedOverCatchUp` and `TestABackfillEndsThoughNewValuesAreKeptWhole`.
