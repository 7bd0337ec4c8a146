# Removing `table.retention.ms` lost rows that were not folded yet

**Who found it.** Independent testing of the core.

**How it showed.** A table kept its rows for ever. DeleteRecords passed 60 of 100 events while they were still in the log, and the setting was then removed. That was accepted, and the table had 40 rows for good. After the next fold it would have been refused.

**Cause.** The guard looked for rows below the log starts only in table files. A start can lie beyond the table's end.

**Fix.** A start beyond the table's end counts too. The upgrade from level 1 asks the same function, so it now protects those rows as well.

**Cost.** One look at each section of the table's index, when the setting is removed.

**Test.** `TestTheTablesOwnRetentionAlsoProtectsRowsThatAreNotFoldedYet`, in `internal/node/compactor`.
