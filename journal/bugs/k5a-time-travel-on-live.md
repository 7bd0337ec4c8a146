# K5a. Time travel on `live` gave the present

**How it showed.** As of yesterday, a topic that was seconds old had three rows.

**Cause.** Every answer was dated in the year 2000. DuckDB reads a table as of the start of its transaction, and an answer is made after that.

**Fix.** An answer's snapshot log is empty, so the engines that travel by it (Spark, Trino, PyIceberg) find no snapshot for any time. DuckDB goes by the snapshot's
own date, which is now five minutes before the agreed time. Test: `TestTimeTravelOnLiveFindsNoSnapshot`.

## DuckDB

**How it showed.** Its time travel into those five minutes got the present rows. For a time before the oldest snapshot, in `live` or in `tables`, it gave no rows and no error.

**Cause.** It loads the table with the same request as for a plain query, and picks the snapshot by the same rule, with the time asked for in place of its transaction's start. So no date tells the two apart.
A `last-updated-ms` long ago and a `metadata-log` were tried, and did not either.

**Fix.** Its source shows one difference: a plain query takes the table's current schema, and time travel the snapshot's. A client that calls itself DuckDB 1.5.5 or later now gets the snapshot of `live`
with a schema id that does not exist, dated in the year 1, and such a snapshot before the oldest of `tables`. It then says "does not exist at timestamp". Nothing stored changes.
`live` also keeps a snapshot once all rows have expired. `tarn sql` and the console always refused time travel.

**Tests.** `TestDuckDBsTimeTravelGivesTheRowsOfThatTimeOrAnError` (real DuckDB), `TestEachDuckDBGetsOnlyWhatItCanRead`, `TestTimeTravelIsRefused`.

**Cost.** A broker decodes and encodes the metadata for each of DuckDB's loads. `AT (VERSION => ...)` on `live` is an error too. The fix rests on DuckDB's code, not on Iceberg's specification:
its development branch picks schemas in the same way, but each new release must pass that test.

## Older releases

We ran nine releases by hand against a cluster, with a proxy that tried other dates and schema ids. Each made plain queries of `live` and `tables`, and travelled four minutes and a day back.

| Release | What it does | What it now gets |
|---|---|---|
| 1.3.2, 1.4.0, 1.4.4 | A plain query takes the current snapshot whatever its date | The snapshot of `live` is dated in the year 9999 |
| 1.5.0, 1.5.1 | Refuses a plain query of a snapshot that is dated ahead, and its process dies on a schema id that does not exist | No change |
| 1.5.2, 1.5.3 | Failed on the answer for 1.5.5, since it takes the year 1 and the id −1 for very large | The same with 1970, and an unused id below the current one |
| 1.5.4, 1.5.5 | As above | The answer for 1.5.5 |

With the fix all nine gave the right rows to plain queries, and all but 1.5.0 and 1.5.1 an error to those times. That of 1.5.2 calls itself internal, but the session goes on.
`TestAnOlderDuckDBIsKeptFromTimeTravelOnLive` checks the answers, and runs no DuckDB.

**Still open** for 1.5.0 and 1.5.1, in the last five minutes of `live`: neither of the two things that tell time travel from a plain query works there, so we could only refuse them `live` altogether.
Their source shows why. Every query scans with the snapshot's schema, and all schemas are parsed at the load. Time travel differs only in that it binds its names against the snapshot's schema too.
We gave the real 1.5.1 these answers through a proxy, and kept none:

| The snapshot has | Plain queries | Time travel to a minute ago |
|---|---|---|
| A schema with a name twice, an unknown type, or no column | fail | fails |
| A schema with a further, required column | right | gives the present |
| A schema with other names for the same field ids | the three that we tried were right | fails if it names a column, but `count(*)` and `SELECT *` give the present |
| A date two seconds back | fail in a transaction that is older than that, as they would on a client whose clock is behind | fails |

The third is half a fix, and would have every plain query of two releases that CI does not run scan under false names. The fourth breaks plain queries to mend rare ones.

And by reading, for 1.5.2 and 1.5.3 at format level 1, where every lower schema id may be in use. Test: `TestAnOlderDuckDBsTimeTravelIntoTheLastMinutesOfLiveFindsNoSnapshot`.
