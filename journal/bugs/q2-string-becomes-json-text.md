# Q2: one column held `Oslo` in old rows and `"Oslo"` in new ones

**How it showed.** After the compatible change from `string` to `["string","integer"]`, `WHERE city = 'Oslo'` missed all newer rows, with no error.

**Cause.** A field was matched to a column by name and Iceberg type, and JSON text is a string too.

**Fix.** A column's meaning is worked out from the plans that fill it (`shred/history.go`), so nothing new is stored and old tables have one too. JSON text gets
`city_json`. That alone would leave `city` null in newer rows, so a JSON member fills every column that it has had (`shred/echo.go`), and the query finds all rows.

The same history keeps a real field `price_double` out of the column that Tarn made up under that name, which had been suspected and was true.

A schema without properties gives the column `value`, for the whole event. A later property `value` of mixed types still shared it, so `{"value":5}` turned into `5` in `live`.
The history now tells the two apart (`TestAMemberCalledValueIsNotTheWholeValue`).

Backfill compared only how many values a row had before and after. In a column that the first release had mixed, it turned `Oslo` into `"Oslo"`. It now compares the values.

**Tests.** `TestAColumnKeepsItsMeaningAtEveryLevel` and `TestAJSONMemberFillsEveryColumnThatItHasHad` in `shred`;
`TestAHiddenFieldThatNoPlanCanFreeMakesItsRowWhole` and `TestColumnsKeepTheirMeaningThroughCompatibleChanges` in `tablefile`. The last tells 40 random stories in each language,
through `live`, fold, backfill and merge; 70 of the 120 failed before.

**Cost.** A member whose type has changed is parsed and stored once for each of its columns; not measured. Columns that are already mixed stay so: no value that SQL has shown may change.

**A fault of the fix.** A column's meaning is read from the plans, and a layout that `tarn repair` derives from table files has none. Every field then got a new column.
A column that no plan fills now goes by its name. Tests: `TestFieldsFindTheirColumnsInALayoutWithoutPlans`, `TestADamagedLayoutIsDerivedAndItsColumnsGoOnFilling`.
At first that let a field `route` take the column of a real field `route_string`, if the version that made it had been deleted. Such a column now counts as made up only if it comes after
the field's own (`TestAFieldTakesNoColumnThatOnlyLooksMadeUpInALayoutWithoutPlans`).
