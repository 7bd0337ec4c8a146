# Keeping Iceberg's metadata flat as a table ages

**Status:** partly. Manifests still follow the hours. [planning-by-event-time](planning-by-event-time.md) has since let a filter on the time of events skip them.

## The problem

A busy table has a commit every few seconds and 200,000 files after a week. Iceberg rewrites metadata.json and the manifest list
in each commit, a query reads every manifest that it cannot skip, and the sweep must know all that 1,200 retained snapshots name.

## What we do

- **Manifests follow the hours.** The open hour merges eight at a time, and a closed hour becomes one manifest that no commit
  touches again until its files merge or expire. Iceberg's own rule, merging by size, would be simpler, but a manifest's range of
  hours is the only thing by which a query skips it, and removing a file rewrites its whole manifest. We did not build that rule.
- **The sweep reads two manifest lists, not 1,200.** A snapshot's manifests are named after its list, and removed files are
  recorded in a manifest of their own. A property test compares the result with walking every snapshot.

## Measured

`go run ./bench/metadata`: simulated, in memory, 25 files of 40 columns every 3 s, a merge every minute, a grace period of one
hour. The machine was very busy, so trust the counts more than the times.

| Table's age | Files | Manifests | Commit, mean / p99 | PUTs | Written | GETs | The sweep's census, cold / warm |
|---|---|---|---|---|---|---|---|
| 2 hours | 2,400 | 7 | 15.6 / 75 ms | 3.3 | 917 kB | 0 | 71 / 3 GETs |
| 7 days | 201,600 | 173 | 14.7 / 57 ms | 3.3 | 931 kB | 0 | 237 / 3 GETs; 1.1 s / 18 ms |

PyIceberg, against the `standard` store, loading the seven-day table and planning one hour (`bench/metadata/plan.py`):

| Filter on | Seconds |
|---|---|
| `_kafka_commit_time`, three different hours | 2.4, 1.4, 1.5 |
| `_kafka_timestamp` alone | 34.3 |

## What remains costly

- A filter on the producer's time alone reads all manifests. A manifest can be skipped only by partition values, and partitioning
  by that time would scatter a partition's offsets.
- Nearly all that a commit writes is the list of snapshots in metadata.json. It depends on the grace period and not on the table. The
  figures above are from before it was gzipped; see [small-tables.md](small-tables.md).
