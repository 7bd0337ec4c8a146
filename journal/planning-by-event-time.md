# Planning by the producer's time

**Status:** stands.

## The problem

Analysts filter on `_kafka_timestamp`, and tables are partitioned by `_kafka_commit_time`. Iceberg skips a manifest only by partition values, so such a
query reads all of a week's manifests. The goal was to plan an hour in 5 s.

## Options

| Option | |
|---|---|
| Partition by the producer's hour too | Not built. A file must have one value, so a late event would either split a partition's offsets over files, or push its file into a second spec that nothing skips |
| Fewer and smaller entries | It came with large row groups: half the files, and 4 or so split offsets for each in place of nearly 400. The manifests went from 200 MB to 45 |
| The broker plans, by the REST protocol's `plan`, and reads every manifest | Built, and no gain: 10.2 s on the old metadata and 6.2 s on the new, with four manifests at a time. A cache would help only the second query at each broker |
| **The broker plans, and the manifest list says which hours of events each manifest has** (`86b8bb4`, `4c902f4`) | The hours are in the list's Avro header, so no engine and no older node needs to know. `tarn sql` uses them directly |

## Measured

`go test ./bench/aging -args -days 7 -dump D`, then `-plan D`: the largest table after a week, on the `standard` store and a busy machine. Seconds for three hours of the week, median and worst.

| Engine | 72,925 files, as `0abc5be` wrote them | 37,225 files, now | Now, by `_kafka_commit_time` |
|---|---|---|---|
| PyIceberg | 20.2, 21.1 | 4.5, 5.4; in another run 7.2, 7.7 | 1.5, 4.5 |
| PyIceberg, planned by the catalog | | **0.36, 0.42** | 0.38, 0.42 |
| `tarn sql` | 2.1, 2.3 | **0.43, 0.51** | 0.50, 0.53 |
| Spark | 3.2, 7.3 | 3.7, 7.4 | 0.7, 1.7 |
| Trino | 0.9, 3.8, with its cache of manifests | 3.6, 5.6, without | 0.5, 0.6 |
| DuckDB, 8 threads | 10.9, 15.6 | 8.6, 11.1 | 7.2, 7.5 |

The worst for Spark and Trino is their first query, in a cold JVM. The table has no data files, so the SQL engines also ask for an offset that no file has.

## The choice

Planning in the catalog is offered and not imposed. PyIceberg does not say which snapshot it loaded, so two scans of one loaded table could see different rows, which nobody should get unasked.

## What remains, and wrong guesses

- **DuckDB misses the goal, by either time.** We had assumed that a filter on the commit time skips manifests everywhere. DuckDB 1.5.5 fetched all 158 even for a time in 2100:
  it opens them before it has the filter (issue 995 of duckdb-iceberg).
- **The simulated events are never late.** One late event widens its file's and its manifest's range back to its own hour. Where every file has some, no statistics help, and only a bound on the commit time does.
- The first version gave up a manifest's range if any timestamp was null. The benchmark's files have nulls, which is how the third option came to be measured.
- PyIceberg counts every row of a planned file that comes without a residual filter, so the answer repeats the filter for each file. That is what bounds a plan's size.
