# A commit says from where on the table's history fits today's names

**Status:** stands.

**The bug that led to it.** Engines read older files under later names.

**Found by** independent testing of the tables, and of the core for the slow clock. None took a fault.

**How it showed.** `price` went from long to double, and the backfill ended. Then, with no error:

- Time travel gave Flink a null sum, and PyIceberg no rows for `price > 1`.
- DuckDB gave a null sum in a transaction that had begun earlier, and on a machine whose clock was a minute slow.
- On a table of 900 columns, any engine's time travel did, once the snapshot's schema had been forgotten for want of room.

**Cause.** [The name moves](column-names.md) to a column that the older files lack, and those snapshots stayed on offer. Each of these reads takes the current names.

| Option | Verdict |
|---|---|
| Compare each snapshot's schema with the current one, at the load | Argued. Schemas do not tell a new nullable field, whose nulls are right, from one with a default |
| Expire the older snapshots when a name returns | Argued. A stream's checkpoint is always on one of them at that moment, so every stream would end for good |
| DuckDB's own way, the metadata log | It reads that before it knows the store's address: see [that bug](bugs/duckdb-turns-to-amazon.md) |
| **The commit says from where on the history is whole, and each client gets what it reads rightly** | Chosen |

**Fix.** `markHistory` notes a sequence number when a gain is done. A backfill that only looked at leftovers, and changed no file, notes none.

| Client | Gets of the earlier snapshots |
|---|---|
| Java's library | All, with a schema that does not exist. Time travel needs that, and a stream does not. |
| DuckDB from 1.5.4 | All, dated before the guard, so only an id finds them |
| DuckDB 1.5.0 to 1.5.3 | All, with a manifest list that does not exist. Not run with those releases |
| Any other | None, and no plan of them |

A snapshot that is not whole expires when its schema is forgotten.

**Cost.**

- Spark, Trino and Polars lose time travel that was right, since they share a library with Flink or PyIceberg. So does DuckDB's travel by time.
- For one grace period, brokers decode and encode the metadata at each load.

**Tests.** `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`, with real engines. `TestATableSaysFromWhereItsHistoryHasTheValuesOfItsNames`,
`TestNoClientIsOfferedASnapshotThatItWouldReadUnderLaterNames`, `TestASnapshotFromBeforeABackfillKeepsItsSchemaOrExpires`.

## DuckDB with a slow clock lagged

It [now fails](duckdb-with-a-slow-clock.md). This is how it stood.

Its sums are now right for the snapshot that it reads, which is as old as its clock is slow. By its source, three queries send the same request and pick their snapshot by the same function of the answer:
a plain one on a clock that shows T, one in a transaction that began at T, and `AT (TIMESTAMP => T)`. No request has the client's time.
So the newest snapshot for the first is a wrong answer for the third. An error for the first two is possible, through a metadata log that names no real file, but it would fail every transaction that reads a table some seconds after it began.

## A stream that starts before the change

The second of the fixes below [is back](bugs/incremental-read-misses-a-backfill.md), with an error that names the cure.

It takes the files that were appended then, under today's names. Two fixes were built, with a second mark for the last append that lacks values. A cookie spared streams that were running, which keep their old names. Both were undone.

| Java's library got | Result |
|---|---|
| None of those appends | A restart from an older checkpoint failed, as meant. But independent testing found that a stream which began at a time, or at an empty table, skipped 200 rows of 300 with no error |
| Those appends, with a manifest list that does not exist | Those two failed, as meant, with a bare 404. So would each new stream of Spark for a grace period, the manual's included, though it selects no such column |

With the first, a stream that had read everything could not be restarted with `availableNow` either. That trigger walks from the stream's very first snapshot, so it would meet the second too.

An error is right only for a stream that selects the column. Streams read manifests and files by themselves, so no request tells which do.
What is left to try is a right answer: backfill the appended files of the last grace period too, and give the old snapshots manifests that name those.
