# One event with the key `$path` or `__filename` made its table unreadable in Trino or PyIceberg

**How it showed.** Found by an independent tester of the tables. The key became a column, and from then on every query failed: in Trino with "Multiple entries with same key", in PyIceberg with "Multiple matches for FieldRef.Name".

**Cause.** Those engines add metadata columns of their own to each table. Only Spark's names were kept out.

**Fix.** Trino's and PyArrow's get no top-level column either, and their values are in `_kafka_extra`. `$row_id` and `$last_updated_sequence_number` are reserved as a precaution; the other seven were seen to fail.

**Cost.** At format level 1, which has no `_kafka_extra`, the values of a new schema with such a field are kept whole until `tarn upgrade`, as with Spark's names.

**Tests.** `TestInferredColumns` and `TestAColumnWhoseNameHasBecomeReservedIsStillFilled`, in `internal/format/shred`.

## A table that has such a column already

**Still open: PyArrow.** It stumbles over the name in the file, and not in the table. We had Parquet's footer call such a column `_kafka___filename`, and seven engines and `tarn sql` then read new files.
An independent tester found that this broke upgrades, and it was undone. Every release checks that Parquet's footer is just what it would write itself, so the new code took older files for damaged, and older releases the new ones.
It would need a new format level, and a rewrite of the table's files. `TestParquetsFooterKeepsANameThatPyArrowRefuses` guards the name.

**Still open: Trino.** We built a catalog that gives the column another name in its answers. Trino then read `$path`, `$partition` and `$file_modified_time` rightly, with filters too.
But Trino does not name itself: apart from version numbers, its requests have the headers of Spark's. So the answer would have to go to every client of Iceberg's Java library, and queries that work would lose the column, against promise 90.
Polars, which got it in that run, failed so. It was not kept. A setting by which a Trino names itself would work, and was not built. `TestAnOlderTableLosesTheColumnThatAnEngineRefuses` is expected to fail.
