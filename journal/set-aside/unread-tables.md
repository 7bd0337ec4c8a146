# Tables that nobody loads commit seldom

**Status:** replaced by [resting-tables](../resting-tables.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

A small table is folded every 7.5 s. Its file is one PUT, and Iceberg's manifest, list and metadata are three more. So 5,000 busy tables made 3,071 PUTs a second,
or $40,000 a month, where 1,500 were wanted. Most of that metadata is replaced before any engine has asked for it.

## Options

| Option | PUTs a second | Why, or why not |
|---|---|---|
| Fold every 10 s | About 2,300, computed | Not enough, and it takes the slack out of the 15 s |
| Commit the index each time, and write Iceberg's files on demand | About 1,000, computed | The index and the snapshot would differ, and the sweep, repairs, restores and `live` all rely on their being the same |
| **Put off the whole commit, and let a load ask for it** | 1,008 | Chosen. Waiting files are ordinary proposals, which all of those know already |

Above 512 tables, a table's files wait for its turn, which comes every 75 s, or until there are twelve, or 16 MiB. A load of `tables` that finds some sets `watched/<id>`,
and waits until they are committed. For ten minutes the table is then committed at once. A load waits only for proposals that are older than that key, so no clock decides what it sees.
Expiry, DeleteRecords and compaction do not wait, and nor does a topic with a retention of under 150 s.

## What it gained

`go test ./internal/node/compactor -run ManyBusy -v -tables 5000 -tables-for 225s`: eleven real compactors in virtual time, 200,000 partitions by Zipf's law,
a store that takes 50 to 200 ms, and a load of one more table every 2.5 s. One run each. Every load had all that was 15 s old. No topic was compacted.

| | PUTs a second |
|---|---|
| Before | 3,071 |
| Files wait | 1,080 |
| And a table in just two bands is folded every 5 s, not 2.5 | **1,008** |
| That, with 513 tables, for 75 s | 104 |

On real processes, 550 tables on four full cores lagged by at most 11.4 s. Five thousand were not run there.

Every compactor used to list all proposals each second, and there are now some 25,000. Among many tables it asks only for its own that span bands or are watched.

## A mistake

DuckDB reads a table as of the start of its transaction. So it passed over the commit that its own load had asked for, and its first query was up to 75 s stale, though the load was fresh.
Such a commit is now dated when it was due: 10 s after its oldest event. Whoever gets the snapshot before then lacks nothing older than the promise. With that, stock DuckDB's first queries were fresh.

## What it costs

- The first load of a table in ten minutes waits for a commit. Without a compactor it waits 20 s, once on each broker, and gets the last commit.
- Time travel to a moment when nobody loaded the table finds snapshots 75 s apart, which can hold rows from 65 s after their dates. `tarn_table_lag_seconds` shows that age, and a table counts as late 75 s later.
- A cluster whose tables are all loaded all the time saves nothing.
- Waiting proposals are decoded again and again: 17% of that run's CPU, or a quarter of a core. The run still took an eighth less time than before. A cache would cost memory for every table, so there is none.
