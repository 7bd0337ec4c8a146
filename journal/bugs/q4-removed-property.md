# Q4: removing a JSON property blanked it in earlier events

**How it showed.** With no new event, `sum(tip)` in `live` went from 6 to 1 when a schema without `tip` was registered.

**Cause.** Plain JSON followed whichever schema was the latest when it was folded. Retyping a property emptied its column in the same way, and so did
a schema that lost or gained all its properties.

**Fix.** Whatever a JSON value fills under one layout, it fills under every later one (`shred/echo.go`). Plain JSON keeps the members of all earlier schemas, and a member
fills each of its columns that can hold it. Backfill uses the same, in place of its two layouts. Choosing the schema by commit time would need the registry's times, and would
not help a producer that still sends the field.

**Tests.** `TestAJSONMemberFillsEveryColumnThatItHasHad` and `TestPlainJSONKeepsItsColumnsWhenTheSchemaGainsOrLosesAllProperties` in `shred`;
`TestColumnsKeepTheirMeaningThroughCompatibleChanges` in `tablefile`.

**A fault of the first fix.** If one version was a bare list or map, and another had a property `value` of that type, the two shared a column, and summing up their members met it twice.
No shredder could then be made: `live` answered 503, and the table stopped for good. Random schema changes on a real cluster showed it. Each column is now met once
(`TestAListMayBeTheWholeValueInOneVersionAndAMemberInAnother`).

**At format level 1.** The fix first held only from level 2, so that all releases would shred alike, and a cluster that had not yet run `tarn upgrade` still had the bug. But nothing
needs them to be alike: an echo's shape only skips a value, which `0abc5be` reads. It now holds at every level. A removed member that comes with another type keeps its row whole there,
with no error, for want of `_kafka_extra`. `TestAtLevel1AJSONMemberFillsItsColumnsToo` shows it, and the random stories now hold `live` to the rule at level 1 too.

**Cost.** As for Q2. While a node of `0abc5be` serves `live` or folds, its rows still have the bug; after `tarn upgrade`, backfill restores what was blanked.
