# DuckDB with a slow clock fails, and keeps its time travel

**Status:** stands.

**The problem.** From 1.5 on, a plain query of DuckDB reads a table as of its transaction's start, by its own clock. On a machine that was a minute slow, `tables` was a minute old, with no error.

**What its source allows.** A plain query at a clock of T, one in a transaction that began at T, and `AT (TIMESTAMP => T)` send the same request, and pass T to the same function of the answer, `GetSnapshotByTimestamp`.
So all three read the same manifest list. An answer that gives the first the newest rows gives the third wrong ones. They differ only in how they find their schema, and there
only a plain query looks into the `metadata-log`, if T is before `last-updated-ms`.

| Option | Verdict |
|---|---|
| One backdated snapshot, as in `live` | Right for plain queries, and ends all time travel |
| The newest snapshot for the last minutes, with a schema that does not exist | Argued. It ends time travel into those minutes, which is where users go after a mistake, and a slower clock is still wrong |
| Serve, through the `metadata-log`, metadata in which the newest snapshot is backdated | **Wrong guess.** `Copy` does replace the metadata by that file, but only writes call it. A read takes nothing from the file but a schema's id |
| **A `metadata-log` that names no file, and a `last-updated-ms` that is ten seconds behind** | Chosen. A plain query that would miss a snapshot of that age fails, and the missing file's name says why. Time travel never looks there |

So a slow clock cannot be given the right rows while time travel works, but it can be given an error.

**Cost.** Nothing tells a slow clock from a long transaction. One that first reads a table more than ten seconds after a commit which it does not see now fails too, though its answer was right.
The error names `SET iceberg_use_metadata_log = false`, which brings that back. A clock that is slow by under ten seconds still lags by as much.

The file is a local path, since DuckDB [would ask Amazon](bugs/duckdb-turns-to-amazon.md) for one in the bucket.

**Tests.** `TestDuckDBWithASlowClockReadsTheNewestSnapshotOrFails`, with 1.5.5. Earlier releases of 1.5 get the same answer, and were not run.
