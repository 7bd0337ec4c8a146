# Two kinds of name made Flink's queries of a table fail

Both were found by an independent tester of the tables. The other engines read these tables.

**A name of only spaces.** One event with the key `" "` made every query fail, since Flink allows no such field. It now gets no column, and its value is in `_kafka_extra`. **Test:** `TestInferredColumns`.
**Cost.** Other engines find such a field there too. At format level 1, the values of a new schema with such a field are kept whole until `tarn upgrade`. A table that has the column already keeps it, as with [a reserved name](bug-key-that-an-engine-reserves.md).

## Still open: `Value`, `Key` and `Element`

**How it shows.** With a map of records that have a field `Value`, each query with a `WHERE` fails: "Cannot build lower case index: attrs.value and attrs.value.Value collide".

**Cause.** Iceberg's Java library also calls that field `attrs.Value`, and Flink has it bind filters without regard to case. The schema is valid.

**Why it is open.** Such records are common, and to give the field no column, or another name, would take it from the queries of every other engine. Flink has a remedy of its own: with the hint
`case-sensitive` all four of the tester's tables gave their rows. Nothing was built. `TestNoShortNameOfAColumnDiffersFromAnotherOnlyInCase` is expected to fail.
