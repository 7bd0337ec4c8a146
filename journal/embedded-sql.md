# Getting table files to an embedded DuckDB

**Status:** partly. Fetching only columns stands. [skipping-in-sql](skipping-in-sql.md) fetches less still.

## The problem

The DuckDB that can be linked into a Go program reads local Parquet, but has no extension for Iceberg or S3, and `tarn sql` may not
download one. Go cannot give it a file system either. So Tarn must decide what to fetch before DuckDB runs the query.

Both designs below ask DuckDB itself, by planning the statement over empty tables with only those optimizers on that do not look at data.

## Two designs

**Whole files** (`c8b65c8`) reads the filters from the text of `EXPLAIN`, and downloads each file that may pass.

**Columns** (`6f6613d`) reads filters, columns and limits from `json_serialize_plan`, and fetches only the footer and those columns
into a sparse file.

`tables.app_events` after `tarn load --scale 0.05 --duration 30s --partitions 100`: 900,000 rows in 25 files, on the `standard` store over
loopback. Three runs of each, alternately, each in a new process, on 32 cores with a load average near 200.

| Query | Whole files: MiB | seconds | Columns: MiB | seconds |
|---|---|---|---|---|
| `GROUP BY city` | 123 | 0.83, 0.86, 1.42 | 6.6 | 0.87, 1.04, 1.17 |
| `LIMIT 5` | 123 | 0.90, 0.99, 1.03 | 3.9 | 0.60, 0.62, 0.92 |
| A hash of every column | 123 | 1.01, 1.23, 1.37 | 123 | 1.24, 1.31, 1.48 |

Both gave the same hash.

## The choice

Columns, for the bytes and not for the seconds. At this size, on loopback, it is no faster, and a full scan is a little slower: it
needs a footer before it can ask for anything else, and it checks every page's checksum, which DuckDB does not. But bytes are what a
real link and a bounded disk limit, and a narrow query takes a nineteenth as many. Larger tables and slower links were not measured.

Both lean on output that DuckDB does not promise to keep. A filter that is not understood skips nothing, and `test/sql` fails if
files stop being skipped, or if any of some 250 statements gives another answer than on a plain copy of the rows.

## What failed

- `read_parquet(..., schema = ...)` matches columns by field id, and looked made for schema changes. With a field that an older file's
  struct lacks, DuckDB 2.0.0 hit an internal error and invalidated the database. Files are now grouped by their own schema, and each
  group is cast.
- A `PIVOT` with no list of values is two statements, which cannot be planned without rows. It reads the whole table.
