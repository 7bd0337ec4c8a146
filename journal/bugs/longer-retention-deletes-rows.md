# A longer retention deleted a table's history

**How it showed.** Found by two independent testers, of the tables and of operations. A topic kept a day in the stream and a month in the table. `retention.ms` went to 90 days, and `table.retention.ms` was removed, "for the same".
Within seconds the table had lost the 29 days that had left the stream. An AlterConfigs that named only `retention.ms` did that too.

**Cause.** A table without its own retention loses all rows below the starts, so as to follow DeleteRecords. But retention raises the same starts.

**Fix.** A broker refuses to remove the setting while the table has a row below a start (`expire/settings.go`), and says what to set instead. The old `retention.ms` can raise the starts between that look and the change,
so a change that also raises it is refused without looking, unless the table's was the same. The change fails if the settings are no longer those that were judged.
Keeping the setting at the new value would have spared the refusal, but DeleteRecords would then miss the table, unknown to whoever removed it. Starts of two kinds would be a new stored format, and could not tell the past.

**Cost.** The refusal also meets someone who wants those rows gone. They lower `table.retention.ms` and wait. Rows that DeleteRecords has passed can no longer be made to leave early by removing it.
A tool that replaces all settings must now name this one. Removing it reads the head of the table's index.

**Tests.** `TestTheTablesOwnRetentionIsRemovedOnlyOnceThatCostsNoRow`, `TestTheTablesOwnRetentionIsNotRemovedByAChangeThatHasNotSeenIt` and `TestALongerRetentionCannotTakeThePlaceOfTheTablesOwn` fail without the fix.

## Still open

An earlier release takes the change, also during a rolling upgrade. At format level 1 the rows then stay until `tarn upgrade`. No fix is possible: the catalog then holds just what it would after a DeleteRecords, whose rows must leave (promise 100).
`TestRowsOutliveTheUpgradeThoughAnEarlierReleaseRemovedTheTablesRetention` is expected to fail.
