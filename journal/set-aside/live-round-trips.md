# A dashboard's query of `live` takes one trip to the store, and not nine

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** DuckDB, asking each second about a topic of 3,000 events/s, took 1.3 to 2 s. Its request log showed why: all was trips of 100 ms, in a row.

| Who | Trips before | Now |
|---|---|---|
| The broker | Segments; the tail's file; the metadata | Segments, unless it has the blocks; then all uploads together |
| DuckDB | The list; the manifest; a footer; each of three columns | None. It reads them from the broker |

## What each gains

`bench/analysts/dashboard`, three rounds with all three versions at once, on three cores of a busy machine. Seconds.

| | Median | Mean | p90 |
|---|---|---|---|
| Before | 1.26, 1.27, 1.35 | 1.32, 1.33, 1.47 | 1.44, 1.47, 1.54 |
| The broker's part | 0.92, 0.97, 0.98 | 0.96, 0.97, 1.03 | 1.17, 1.25, 1.13 |
| **And links** | **0.30, 0.26, 0.36** | 0.44, 0.41, 0.43 | 0.81, 0.95, 0.74 |

One query in five still takes 0.8 s: it meets a newly committed file, which is read from the store. `tarn sql` took 0.44 s a query in one run. Other engines gain only the broker's part.

## How to send DuckDB to the broker

| Option | Verdict |
|---|---|
| A second entry in `storage-credentials`, with the broker as the endpoint of `live/` | By its source, DuckDB may give such a secret the scope of all S3, and it never drops one. That could capture the user's other reads |
| Answer before the uploads end | Only that broker could serve the links, and most are behind a balancer |
| **HTTP links in a list and a manifest that are made from the stored ones** | Any broker can serve them, at worst in the store's own time. Nothing new is stored |

**What it costs.** Such a query needs some broker for as long as it reads the tail, and for at most an hour on a secured cluster. A writer may fold four small tails at once, which went to spares before.
Behind an HTTP proxy a broker cannot know its own URL, so it gives no links unless it is told.

**A bug that we had.** A link's rights were checked by the topic's id, and not at all once the topic was gone. So a deletion let a dismissed reader back in. The link now has the name.

## Large tails

A load beside the peak has some 35 parts, and is as slow as the slowest. A part went to a second broker after 1.7 s, which fits the p99 of 2.8 s that was seen.
Now it goes once it takes a third longer than three in four of the others did, so a cluster that is slow all over repeats nothing.
In simulated time, with parts of 0.3 s and one broker stalled, they end in 0.8 s. It was not measured by itself at the peak.
