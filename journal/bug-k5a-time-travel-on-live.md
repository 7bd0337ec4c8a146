# K5a. Time travel on `live` gave the present

**How it showed.** As of yesterday, a topic that was seconds old had three rows.

**Cause.** Every answer was dated in the year 2000. DuckDB reads a table as of the start of its transaction, and an answer is made after that.

**Fix.** An answer's snapshot log is empty, so the engines that travel by it (Spark, Trino, PyIceberg) find no snapshot for any time. DuckDB goes by the snapshot's
own date, which is now five minutes before the agreed time. Test: `TestTimeTravelOnLiveFindsNoSnapshot`.

**Still open.** DuckDB's time travel into those five minutes gets the present rows. It loads the table with the same request as for a plain query, and applies the same
rule to the answer, with the time asked for in place of its transaction's start. So any date that lets a plain query through lets such a time through too, and the window can only be made shorter.
It must cover a load of up to 25 s, an open transaction and a slow clock. Test: `TestDuckDBsTimeTravelIntoTheLastMinutesOfLiveFindsNoSnapshot`, which is expected to fail.

**Asked of the engines.** Spark gives "Cannot find a snapshot older than", and PyIceberg finds none. DuckDB 1.5.5 takes a time with no snapshot for an empty table, so as of
yesterday it gives **no rows and no error**. It does the same in `tables`, for a time before the oldest snapshot. With a proxy that edited the answer, we tried:

| Answer | Plain query | Time travel |
|---|---|---|
| The snapshot dated now, and `last-updated-ms` long ago | "does not have a reachable state" | No rows |
| The same, with a `metadata-log` that leads to a copy of the answer | The same | No rows |
| A second, very old snapshot whose manifest list does not exist | Right | The present rows in the five minutes, and an error before them |

The last would turn the empty answer into an error. It is not taken, because the metadata would name a file that is not there, for every tool that reads all snapshots.

**Cost.** A DuckDB transaction that first touches a `live` table over five minutes after it began, or whose clock is that slow, now gets an error.
