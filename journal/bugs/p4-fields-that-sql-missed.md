# P4: SQL silently missed JSON fields

**How it showed.** A field that shipped before its schema was in no column, and not in `_kafka_value` either: `sum(tip)` was 7 where the events said 12.

**Cause.** Members that the schema lacked went into the row's shape, and rows from before a schema got no columns.

**Fix.** `_kafka_extra`, inferred columns and backfill (`2c366c1`). The case was played again on that commit, and SQL reached every field.

**Tests.** `TestSQLSeesEveryValueWithOrWithoutASchema` in `test/schemas`. `TestColumnsKeepTheirMeaningThroughCompatibleChanges` in `internal/format/tablefile`
now also sends fields ahead of their schema, and requires that SQL reach every scalar.

**Cost.** It needs format level 2. Until `tarn upgrade` such fields stay hidden; backfill then brings them out.
