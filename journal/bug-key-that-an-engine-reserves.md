# One event with the key `$path` or `__filename` made its table unreadable in Trino or PyIceberg

**How it showed.** Found by an independent tester of the tables. The key became a column, and from then on every query failed: in Trino with "Multiple entries with same key", in PyIceberg with "Multiple matches for FieldRef.Name".

**Cause.** Those engines add metadata columns of their own to each table. Only Spark's names were kept out.

**Fix.** Trino's and PyArrow's get no top-level column either, and their values are in `_kafka_extra`. `$row_id` and `$last_updated_sequence_number` are reserved as a precaution; the other seven were seen to fail.

**Cost.** At format level 1, which has no `_kafka_extra`, the values of a new schema with such a field are kept whole until `tarn upgrade`, as with Spark's names.

**Tests.** `TestInferredColumns` and `TestAColumnWhoseNameHasBecomeReservedIsStillFilled`, in `internal/format/shred`.

## A table that has such a column already

**PyArrow** stumbles over the name in the file, and not in the table. Parquet's footer now calls such a column `_kafka___filename`. Engines go by field id, and Tarn by its own footer, so no query and no event changes.
In one run outside CI, PyIceberg, DuckDB, Polars, ClickHouse, Spark, Trino, Flink and `tarn sql` all read a table with the four names. **Test:** `TestAFileHasNoColumnThatPyArrowRefuses`.
**Cost.** An earlier release cannot take such a file's columns from Parquet's footer. It needs that only to repair a file whose own footer is damaged, and which no manifest describes.

**Still open:** PyIceberg fails until the files of earlier releases have been merged or have expired. Nothing has them rewritten for this alone: the index cannot tell them from the new ones.

**Still open: Trino.** We built a catalog that gives the column another name in its answers. Trino then read `$path`, `$partition` and `$file_modified_time` rightly, with filters too.
But Trino does not name itself: but for version numbers, its requests have the headers of Spark's. So the answer would have to go to every client of Iceberg's Java library, and queries that work would lose the column, against promise 90.
Polars, which got it in that run, failed so. It was not kept. A setting by which a Trino names itself would work, and was not built. `TestAnOlderTableLosesTheColumnThatAnEngineRefuses` is expected to fail.
