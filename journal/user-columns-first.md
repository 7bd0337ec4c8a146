# What `SELECT *` shows

**Status:** stands.

## The problem

A table's Iceberg schema was its files' columns in their order: ten of Tarn's, the binary shape among them, and then the user's. On a laptop's screen
none of the user's was in sight. And a typed row has no `_kafka_value`, so nothing in SQL could show what had been sent.

## The choice

- **Only the Iceberg schema changes.** Engines find columns by field id, so the files keep their order, and no file is rewritten for this. DuckDB, Spark,
  PyIceberg, Polars and ClickHouse follow one table through the change without a new session (`test/interop/upgrade_test.go`).
- **Schema ids move to a range of their own**, as a function of the layout's version. Raising the layout's version at the upgrade would also give a new id, but
  the same version would then mean one order or the other, depending on who wrote it (argued, not built).
- **`_kafka_raw_timestamp` appears with the first event that needs it.** Leaving it out would hide a part of such events, and microseconds sent as milliseconds are a
  common mistake. Always showing it puts an empty column in every table. It costs one bit of the schema id, and one reading of the manifests at the upgrade.
- **`_kafka_original` is a column that exists only once a statement names it.** A function would need the table's name, the partition and the offset as arguments. DuckDB
  cannot hide a view's column from `*`, so `SELECT *, _kafka_original` shows it twice. Its values come from a function that fetches row groups on demand, which DuckDB calls after filtering.

## A wrong guess

That a column which the schema leaves out needs no statistics. Its size is in the manifest all the same, so its counts read back as zero, and once
the column appeared, `IS NULL` would have skipped every older file. Manifests now keep the counts of all Tarn's columns.
