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

**Still open** before 1.5.5. Given the same answer, 1.5.2 fails every plain query with an internal error. Test: `TestAnOlderDuckDBsTimeTravelIntoTheLastMinutesOfLiveFindsNoSnapshot`.
