# One event with the key `$path` or `__filename` made its table unreadable in Trino or PyIceberg

**How it showed.** Found by an independent tester of the tables. The key became a column, and from then on every query failed: in Trino with "Multiple entries with same key", in PyIceberg with "Multiple matches for FieldRef.Name".

**Cause.** Those engines add metadata columns of their own to each table. Only Spark's names were kept out.

**Fix.** Trino's and PyArrow's get no top-level column either, and their values are in `_kafka_extra`. `$row_id` and `$last_updated_sequence_number` are reserved as a precaution; the other seven were seen to fail.

**Still open.** A table that has such a column already keeps it. Dropping or renaming it would take from the other engines' queries a column that they have shown. That was argued, and not built.

**Cost.** At format level 1, which has no `_kafka_extra`, the values of a new schema with such a field are kept whole until `tarn upgrade`, as with Spark's names.

**Tests.** `TestInferredColumns` and `TestAColumnWhoseNameHasBecomeReservedIsStillFilled`, in `internal/format/shred`. `TestAnOlderTableLosesTheColumnThatAnEngineRefuses` shows what is open.
