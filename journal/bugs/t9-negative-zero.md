# T9. Spark's `min()` of 0.0 and 12.5 was -0.0

**How it showed.** Spark gave -0.0 as the `min` of 0.0 and 12.5, and 0.0 as the `max` of -1.0 and -0.0. DuckDB and ClickHouse were right.

**Cause.** A bound at zero is widened to admit both signs, as Parquet asks. The manifest got the same bound, and Spark answers `min` and `max` from it.

**Fix.** A manifest leaves out a float's or double's bound at zero, and Spark then reads the file. An exact bound would not do: Iceberg orders -0.0 before 0.0, so a file of -0.0 would be skipped for `x = 0`.

**Test.** `TestAManifestLeavesOutABoundThatMayHaveTheWrongSign`.

**Cost.** Such a file is not skipped by the manifest for `x < 0`. Its Parquet statistics still skip its rows. Manifests that were written before keep their bounds until they are rewritten.
