# An engine gives the right answer or an error

**Status:** stands.

**The problem.** Five ways in which a stock engine, on its defaults, answered wrongly or failed on a sound table. The server cannot change an engine, but each
names itself in its requests, so one rule covers them: *give each client only what it reads correctly, and refuse the rest with a message that names the cure.*

## Spark's cache

[It hid new events for ever](bugs/spark-cache-hides-new-events.md), and that entry concluded that no honest error was to be had. It was wrong, because its one attempt planned *the present*.

| Option | Result |
|---|---|
| Make Java's library ask for each plan, and plan the present | Tried before: one statement counted the same rows as 7 and 8 |
| **Plan the snapshot that the client holds, and refuse one that is stale** | Chosen. With the cache, Spark 4.1 gets an error that names `cache-enabled`; without it nothing changes |
| Keep recent answers in the broker's memory | Not built: the plan may reach another broker, and a load balancer makes that the rule |
| A small object for each answer, named by its id | Not built: one more PUT for each load |
| **Derive the metadata's name from the snapshot's id** | Chosen. The id is 20 bits of the generation, which the sweep needs in the name, and 43 random ones. A plan costs one more GET |

- The age goes by the agreed time. Generations would do without a clock, but stand still while no compactor runs, which is when `live` matters most.
- An unchanged answer is given out again, so a snapshot can be older than its load. It is now made anew after 20 s, and refused after 80. So each load is good for a minute.
- Spark never plans a table without a snapshot, so an empty `live` table stayed empty. It now has a snapshot without files.
- **Wrong guess:** that Spark names its snapshot. Spark 3.5 with Iceberg 1.11 does not. It got the present, and so the old fault of two answers in one statement.
  Java's client keeps cookies, so a load now leaves the snapshot's id in one. In a one-off run: 20,004 rows five times in 68 s, and then the error.
- Spark's long `IN` lists passed the 64 KiB that a plan's request could have. It may now have 4 MiB, and Java gets `true` as each file's residual in place of a long filter.

**Left.** The first 80 s, the namespace `tables`, libraries before 1.11, and tables of over 18,000 files, whose plans would not fit an answer.

## Spark with Iceberg 1.10

Its vectorized reader lacks Parquet's delta encodings. Plain encodings would cost every reader bytes, so only those libraries get the table property that turns it off.
Spark 3.5.7 with 1.10.1, `count(DISTINCT id)` of 20,000 UUIDs, in a one-off run: `ed0a052` fails with "Cannot support vectorized reads", and this code gives 20,000.

## The newer form of a filter

The planner took every predicate with `left`, `right` or `child` for "may match". That is slow for most columns, and wrong for whole hours of `_kafka_commit_time`, which Spark does not filter again.
One reader now takes both forms. A predicate on the commit time that it cannot judge exactly is refused. Days, months and years of it are exact too, since refusing those would have broken queries that worked.

## A file of only NaN

Iceberg skips a file for `d > 5` if its counts of values and of NaNs are equal, while Spark takes NaN for the highest number. So a manifest leaves out the count of values for such a column.
Leaving out the count of NaNs would do as well, but could not be read back: a missing one means that the column is no float. Test: `TestAFileOfOnlyNaNIsNotSkipped`. Manifests that were written earlier keep both until they are merged.

## Two names in DuckDB

- 1.5.0 and 1.5.1 crash on the guard against time travel in `live`, and without it give the present rows. They are refused `live`, and told which release to use.
- In `tarn sql`, `query_table('pg_' || 'type')` read DuckDB's own view in place of the topic. Refusing such statements was the plan. It was less code to load every topic that is named like a view whenever a name is computed, and the answer is then right.
  A computed `'orders.json'` stays a file, as any string does.

## Keys that can write

Spark writes a `DELETE`'s files before the catalog refuses it, and with an open cluster's keys it could. Those files held customers' rows, and outlived the topic.

| Option | Result |
|---|---|
| Sweep what Tarn did not name | Not built: deleting unknown objects is how a wrong bucket gets emptied |
| Lend short-lived keys on open clusters too | Not built: DuckDB on its defaults can hang once they expire |
| **Never hand out the broker's keys; the stand-in takes a second pair that only reads** | Chosen. An open cluster that was started by hand must now set that pair |
