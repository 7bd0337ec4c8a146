# Two kinds of name made Flink's queries of a table fail

Both were found by an independent tester of the tables. The other engines read these tables.

**A name of only spaces.** One event with the key `" "` made every query fail, since Flink allows no such field. It now gets no column, and its value is in `_kafka_extra`. **Test:** `TestInferredColumns`.
**Cost.** Other engines find such a field there too. At format level 1, the values of a new schema with such a field are kept whole until `tarn upgrade`. A table that has the column already keeps it, as with [a reserved name](key-that-an-engine-reserves.md).

## `Value`, `Key` and `Element`

**How it shows.** With a map of records that have a field `Value`, each query with a `WHERE` fails: "Cannot build lower case index: attrs.value and attrs.value.Value collide".

**Cause.** Iceberg's Java library also calls that field `attrs.Value`, and Flink has it bind filters without regard to case. The schema is valid.

**Fix.** To give the field no column, or another name, would take it from the queries of every other engine. Flink's hint `case-sensitive` was known to help, and that seemed to be only the user's to give.
But Flink's catalog passes a table's properties on as the options of its scans. So a table with such a name now has that property. It costs nothing, since Flink's SQL has regard to case anyway.

**Tests.** `TestATableWhoseShortNamesDifferOnlyInCaseIsScannedWithRegardToCase`, and with Flink itself `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`.
