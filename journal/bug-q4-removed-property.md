# Q4: removing a JSON property blanked it in earlier events

**How it showed.** With no new event, `sum(tip)` in `live` went from 6 to 1 when a schema without `tip` was registered.

**Cause.** Plain JSON followed whichever schema was the latest when it was folded. Retyping a property emptied its column in the same way, and so did
a schema that lost or gained all its properties.

**Fix.** Whatever a JSON value fills under one layout, it fills under every later one (`shred/echo.go`). Plain JSON keeps the members of all earlier schemas, and a member
fills each of its columns that can hold it. Backfill uses the same, in place of its two layouts. Choosing the schema by commit time would need the registry's times, and would
not help a producer that still sends the field.

**Tests.** `TestAJSONMemberFillsEveryColumnThatItHasHad` and `TestPlainJSONKeepsItsColumnsWhenTheSchemaGainsOrLosesAllProperties` in `shred`;
`TestColumnsKeepTheirMeaningThroughCompatibleChanges` in `tablefile`.

**Cost.** As for Q2. It needs format level 2, so that all releases shred alike until then; after `tarn upgrade`, backfill restores what was blanked.
