# A field that was renamed, retyped or given a default was null in some rows

**How it showed.** An Avro field that was renamed with an alias, or a Protobuf field that kept its number, was in two columns, each with some of the rows. So was one that went from
integer to number. A new Avro field was null in older rows, whatever its default. A query of one column was short, with no error.

**Cause.** An Avro or Protobuf value filled only the columns of the schema that it named, and backfill read only files with leftovers.

**Fix**, from format level 3. `shred.Relate` compares a table's plans, and stores *fills*: for the rows of these plans, this column is a copy of that one, or this default. They are applied to a row's
cells after its walk, and the shape only skips them, so they cannot change an event. A plan never loses a fill, so what `live` has shown stays. A fill for a plan that may have rows is a *refill*:
the index knows the last one that each file has seen, and backfill shreds the others again, and names the columns as incomplete meanwhile. That also completes a retyped JSON member's new column.

Renaming the Iceberg column by its field id would have needed no copy. It would stop every query of the old name, and shapes render JSON members by their columns' names.

**Tests.** `TestARenamedFieldIsInTheColumnsOfAllItsNames`, `TestAnAvroDefaultIsInTheRowsOfEarlierVersions`, `TestARetypedFieldIsInEveryColumnThatCanHoldIt`, and
`TestOldRowsGainRenamedFieldsAndDefaultsWhileCompactorsFail`, which begins at level 2. `TestEachVersionsColumnsHaveWhatItsReadersGet` holds random histories against stock Avro and Protobuf readers
of every version: in the tail, after backfill and after merges. It found that a column which could not copy an earlier one got no default: `TestAColumnThatCannotHoldTheFirstDefaultGetsItsOwn`.

**Cost.** Layouts, index pages and proposals have a version 3. A field is stored once for each name and type that it has had. Each such change, and each new field with a default other than null,
has the whole table read and rewritten at `--backfill-mib-s`; so has the upgrade, for a table that has had one. Neither was measured. Fills have bounds, which `docs/schemas.md` gives.

## Names and numbers that pass between fields

The fix at first brought five bugs of its own. Each test failed before its mending.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| After two Avro fields had traded names, one's values were in the other's column | All that ever shared a name or an alias counted as one field | `untangle` follows them a version at a time, and a column belongs to the field that last had it | `TestFieldsThatHaveHadEachOthersNamesKeepTheirOwnValues` |
| `retries` was dropped, `cents` took its Protobuf number later, and each column had both | The number alone told the field | A gap or another encoding makes it another field | `TestAReusedProtobufNumberIsAnotherField` |
| With schema ids out of the subject's order, a Protobuf rename was null, and a reused number passed for a rename | Gaps were judged in the order of ids | In the subject's order. Ids only place the versions of other subjects | `TestProtobufNumbersAreFollowedInTheOrderOfTheSubject` |
| Once a name had gone to another number, old rows gained no more columns | Backfill lent them that number's field, which displaced a fill | A filled column is not lent | `TestOldRowsStillGainAfterANameHasGoneToAnotherNumber` |
| A file that was trimmed under `table.columns=none` missed its refill for good | It was recorded as refilled | It is not | `TestAFileThatIsTrimmedWhileColumnsAreOffStillAwaitsItsRefill` |

A cluster of `ea5e78b` with such Avro, Protobuf and JSON topics was rolled forward, back and forward again under load, and then upgraded, with a compactor killed afterwards.
Its old nodes read all that the new ones had stored at level 2, backfill ended with every column complete, and consumers got the same bytes from the rewritten files.

## Still open: the old column of a retyped field

`price_double` now has every number, and `price` every whole one. 5.5 is not in `price`, which is a long: Iceberg v2 cannot turn that into a double. The name could only move to the other column.

- Moving it at once empties `price` in all older rows until every file is rewritten, against promise 93.
- Moving it after the backfill leaves `price` short until then, and changes what it has shown: an integer beyond 2⁵³ is rounded, and the type changes under running queries, against promise 90.

No other way is left. An engine reads a name as one field id, whose type may only widen. Until the backfill ends, the old id cannot hold 5.5 and the new one lacks the old files' values,
so no choice of id is right. Holding the new rows back until then breaks the 15 s of freshness, for hours. Making every integer a double from the start rounds large ones, against promise 92,
and helps no existing table. Taking the name away, for an honest error, or refusing the schema, which Confluent accepts, each breaks promise 93. A stock engine does find every value, in `price_double`.

None was built. **Test:** `TestTheColumnOfAFieldsNameHasAFractionThoughItWasAnInteger` in `internal/format/tablefile`, expected to fail.

**Checked a second time: the argument holds for a table that has its column,** since no version of Iceberg promotes an integer to a floating type.

## Fixed: a table that meets both versions at once

**How it showed.** A topic is made after its subject has both versions, as when one moves in from another cluster. `price` still went to the integer, and lacked the fractions.
Found by a developer who checked the argument above.

**Fix**, from format level 3. Until a layout is stored no query has seen its new columns, so `shred.NameDoubles` has the two trade names and places: `price` is the double, and the integer is
`price_int` or `price_long`. It looks at the fills that were made, and trades only if every row with the integer gets the double too. So nothing changes if the two belong to different records, or
the double's version was deleted. A float takes no name: it could later be widened, which would change the integers that it has rounded. Other pairs of types have no column that holds both.

**Cost.** In such a table `price` rounds an integer beyond 2⁵³, as a reader with the latest schema does; `price_long` has it exactly. No format changed.

**Tests.** `TestANewTableHasEveryNumberInTheColumnOfItsFieldsName`, `TestADoubleTakesNoNameThatWouldLoseAValue`, `TestANewTablesColumnOfAFieldsNameHasAFractionThoughItWasAnInteger`.
The test that is expected to fail now gives its table the first version before the second.

## Other cases

Rarer histories have files of their own: [a name that passes on](a-name-passes-to-another-field.md), [a reused number](a-reused-number-passes-for-a-rename.md),
[an empty record](default-in-an-empty-record.md), and [the bounds of fills](fills-run-out-of-room.md).

**Engines.** In one run outside CI, DuckDB, PyIceberg and Spark all read the same right rows from `tables` and `live`, with filters too: a renamed field, filled defaults
(a number, a string, lists, a map, and one in a record that was empty), and an added field with neither a null branch nor a default, which is null in older rows.

## Dismissed: a default that its column cannot hold

An empty decimal, or a timestamp beyond the year 9999, is not filled in as a default. An event that has the same value has a null in that column too, so there is no right cell to give.
