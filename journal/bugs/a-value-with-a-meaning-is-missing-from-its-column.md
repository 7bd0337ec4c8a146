# Values that have a meaning in their column's type were missing from it

**Found by** independent testing: against Debezium's manual, with real Debezium, and as a new user.

| How it showed | Cause | Fix |
|---|---|---|
| `valid_to > '2026-01-01'` found none of the rows that are valid until `infinity` | A time beyond the years 1 to 9999 was null | It is the nearest time of that range, and exact in `_kafka_extra`. All but an infinity keep their error |
| After `ALTER due TYPE timestamp`, a filter counted wrongly | No time held another kind, so text took the name, and `T` sorts after a space | A date is its midnight. Otherwise the name is withheld |
| `sum("Total")` gave the sum of `total` alone, with no error | Only the first spelling filled an inferred column | All spellings do. Once one object has two, the column takes only its own, and loses the name unless a JSON Schema declares it |
| A sum left out an integer beyond 2⁵³ among inferred doubles, or a fraction among inferred longs | Both counted as strays | A long gives its name to a double. Where only text holds all the numbers, the name is withheld, as it is under a schema |
| Debezium's `ZonedTimestamp` compared as text in Avro | Only carried schemas made it a time | Avro's do too, with a new recoding, which only files of level 7 have |
| After `decimal(38, 2)` became `decimal(38, 4)`, the largest of 9 and 100 was `9.00` | No decimal holds both, and text was allowed to keep the name | The name is withheld |
| After Protobuf's `repeated string` became `string`, `a = 'x'` missed the older rows | They showed `["x"]`, where decoders give the last element | The name is withheld |

Debezium's infinite dates have overflowed 32 bits, and the later one is negative in a snapshot. So they are listed one by one, from what other projects have recorded of several versions; only the numbers of its manual are sure.
Any other count of days that PostgreSQL cannot have stays null, with an error.

**Not chosen.** Reading a timestamp without a zone as UTC among zoned ones: `ALTER TYPE` uses the session's zone, which no event tells. A date is taken at midnight UTC all the same, as a JSON time without a zone always was.
Reading older JSON text as the time that a later schema declares: that was tried, and testing showed valid strings turn null.
A column for each spelling, since engines ignore case. Leaving a contested name on its first spelling, since a query for the other would get those values.

**Rows that were folded before.** No stored shape or op has a new meaning, so every file renders as it did. The edition is 4, so compactors shred all old rows again and replace the files that gain.
Until then an old infinity is null with its error. A retyped name waits for that backfill. So does an inferred name that the layout has noted among the leftovers, which is where another spelling went.
A table that has had a JSON Schema since has no such notes: its old rows lack the other spelling until the backfill reaches them.

**Cost.** One more reading of each table with typed columns after the upgrade. Layouts have version 6. A member without a column costs a folding of its name, and one in another spelling takes the slow path.
One event with both spellings, or with such an integer, takes a name from a table without a schema for good, and so does a change from timestamp to timestamptz, or from text to a time.

**Tests.** `TestATimeBeyondTheYears1To9999IsTheNearestOneAndExactInExtra`, `TestADateAmongTimesIsItsMidnightAndTimesAreNeverText`, `TestANumberThatAnInferredColumnCannotHoldMovesItsNameOrTakesItAway`, `TestAProtobufListThatBecomesOneStringIsNotShownAsJSON`, and those of spellings in `tablefile/namesakes_test.go`.
