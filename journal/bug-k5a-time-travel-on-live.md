# K5a. Time travel on `live` gave the present

**How it showed.** As of yesterday, a topic that was seconds old had three rows.

**Cause.** Every answer was dated in the year 2000. DuckDB reads a table as of the start of its transaction, and an answer is made after that.

**Fix.** An answer's snapshot log is empty, so the engines that travel by it (Spark, Trino, PyIceberg) find no snapshot for any time. DuckDB goes by the snapshot's
own date, which is now five minutes before the agreed time. Test: `TestTimeTravelOnLiveFindsNoSnapshot`.

**Still open.** DuckDB's time travel into those five minutes gets the present rows. It loads the table with the same request as for a plain query, and applies the same
rule to the answer, with the time asked for in place of its transaction's start. So any date that lets a plain query through lets such a time through too, and the window can only be made shorter.
It must cover a load of up to 25 s, an open transaction and a slow clock. Test: `TestDuckDBsTimeTravelIntoTheLastMinutesOfLiveFindsNoSnapshot`, which is expected to fail.

**Cost.** A DuckDB transaction that first touches a `live` table over five minutes after it began, or whose clock is that slow, now gets an error.
