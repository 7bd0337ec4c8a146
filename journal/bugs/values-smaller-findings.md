# Smaller findings about types and values

| How it showed | Cause and fix | Test |
|---|---|---|
| 9007199254740993 read as ...992 under `number`, with no sign | Only inferred doubles were checked. The column keeps the double that the schema asks for, and `_kafka_extra` now has the integer | `TestWhatAColumnRoundsOrLacksIsInExtra` |
| The same for an `integer` whose column is a double | `2c366c1` already put it into `_kafka_extra` | The same |
| Properties under `then` got no column and no error | They are in `_kafka_extra` since `2c366c1` | The same |
| `allOf` of `integer` and `number` was a double, and of `string` and `date-time` JSON text with quotes | Related types were not told from unrelated ones. `allOf` now gives the narrower, and the alternatives the wider | `TestBranchesOfRelatedTypesGiveOneOfThem` |
| One Avro timestamp of -2^63 made `SELECT *` fail | Avro's dates and timestamps are now held to the years 1 to 9999, and so is a JSON time with a zone. An Avro row beyond them is unfit, with its other fields typed | `TestAnAvroTimeThatEnginesCannotShowIsUnfit` |
| A `-value` schema with a field `_kafka_offset` was taken, and a query for it got Tarn's column | `2c366c1` had dropped that refusal with the others. It is back | `TestAFieldOfATopicsValuesCannotPassForOneOfTarnsColumns` |
| `tarn check` reported no violation for a registry key that cannot be read | It never read them, and now does | `TestEachKindOfDamageIsFoundAndNamed` |
| `tarn sql --format json` printed a `DECIMAL(16,16)` as the string `".5000000000000000"`, and a struct that held one as a string | DuckDB leaves out the zero before the point, which is no JSON. It is put back | `TestValuesArePrintedAsTheirTypesAsk` |

**Cost.** An Avro sentinel such as the largest long is now a null with a `_kafka_error`; rows that already hold one keep it.

## Three rarer ways in which a value moved

| How it showed | Cause and fix | Test |
|---|---|---|
| `live` showed 9007199254740993 rounded under `number`. The schema turned `integer`, and the fold left the column null | Plain JSON followed the latest schema's rule for rounding. It now rounds in any column where some version does; `_kafka_extra` has the exact integer as before | `TestWhatAColumnRoundsOrLacksIsInExtra` |
| `table.columns=none` emptied the unfolded rows that `live` had shown | The setting applied to whatever was folded after it. From format level 3, events that were committed up to a minute after the layout changed get their cells as well as their `_kafka_value` | `TestACellThatLiveMayHaveShownStaysThoughColumnsAreSwitchedOff` |
| In a layout that a repair had derived, JSON text went into the text column of a deleted version | Files do not tell the two apart, and live versions chose first. If that does not explain the columns, the versions are now tried oldest first too, and the better order is taken | `TestALayoutWithoutPlansTellsTextFromJSONText` |

**Cost.** `none` no longer spares a compactor the shredding of a backlog, and stores those rows twice. A broker's clock that is over a minute ahead can still lose such a cell.

**A layout from a backup.** The third needs the earlier schema, and one from outside the topic's subject is not known until an event names it again. A repair now takes the whole layout, with its plans,
from any backup that has one as new as the table's files. Before, only the very revision would do (`TestALostLayoutGetsItsPlansBackFromABackupUnlessAFileIsNewer`).

**Without such a backup.** Names cannot settle it: `city` and `city_json` are also what a JSON `city` beside a real field `city_json` leaves. Rows can: a shape quotes a text, and takes JSON text as it is.
From format level 3 a repair reads the first page group of the 32 newest and the 32 oldest files of each band, and stores what it finds in the layout (`is_json`). A column that shapes only skip is text if a cell of it is no JSON.
In 1,500 random histories, none of 7,223 findings was wrong. **Test:** `TestADerivedLayoutTellsTextFromJSONTextByItsRows`. **Cost:** those reads, in such a repair only, and a field in version 3 of the layout.

**When the samples do not tell.** A column of JSON text whose own version has no rows left has only cells that a text could have too. But the member is then in its text column as well, without the quotes.
A column that no shape renders, and whose cells in a page group are just a sibling's in quotes, is now taken for JSON text, and the reverse for text (`TestADerivedLayoutTellsJSONTextWhoseVersionHasNoRowsLeft`).
And while a pair such as `city` and `city_json` is in doubt, the repair reads on through whole files (`TestADerivedLayoutTellsJSONTextThatIsInNoneOfItsSamples`). **Cost:** up to 1 GiB or 4,096 page groups, and one more file.

**Still open** where all those rows tell nothing. Level 2 has no place for the finding (`TestAtLevelTwoADerivedLayoutTellsTextFromJSONTextByItsRows`).
These are expected to fail, and so is `TestALayoutWithoutPlansTellsTextFromJSONTextWithoutTheEarlierSchema`, which has no rows at all.
