# Making thousands of small tables cheap

**Status:** stands.

## The problem

`many-tables` has 2,000 tables, and so 267 folds and commits a second. On an overloaded machine they lagged by 25 to 38 s. Whatever a commit
costs regardless of its size is paid that often. Profiles showed four such costs:

| Cost | Share | Now |
|---|---|---|
| Manifests and lists. For each file, iceberg-go builds and parses the Avro schema and makes a compressor | 68% of a commit | We write the Avro ourselves. The library still reads it, so it checks ours |
| metadata.json: an hour of snapshots, encoded and uploaded each time | 10% of its CPU, nearly all of its bytes | Gzipped, from compressed pieces that are kept between commits |
| The AWS SDK, which resolves the endpoint twice for each request, on a stack that is copied as it grows | A quarter of a compactor, and a ninth in copying stacks | Resolved once, and the stack is grown first |
| Merges. With a grace period of 10 s, every table merged two tiny files after every other fold | One merge for two commits | Files gather a second for every 32 topics, so a minute at 2,000 |

## One commit

`go test ./bench/aging -v -args -small-tables 10`: simulated, with real layouts, a store in memory, and a whole grace period of history.
Before is 03abfdc. CPU is from alternate runs on one thread of a busy machine (load about 100), and includes proposing. The benchmark
merges by the grace period, so it does not show the fourth change.

| | Grace 10 s, before | after | Grace 1 h, before | after |
|---|---|---|---|---|
| CPU ms | 7.3 / 7.9 / 7.4 | 1.0 / 0.9 / 0.7 | 4.5 / 3.4 / 3.7 | 0.7 / 1.2 / 0.7 |
| Requests to the store | 4.7 | 4.7 | 3.3 | 3.3 |
| KiB to the store | 25.6 | 19.8 | 345 | 60 |
| Requests to the catalog; KiB read | 2.8; 11.8 | 2.8; 8.9 | 2.8; 10.3 | 2.8; 7.4 |
| The committer's memory for a table, KiB | 107 | 113 | 648 | 550 |
| A sweep of the table: CPU ms | 3.5 / 2.6 / 3.1 | 3.9 / 3.3 / 1.9 | 7.8 / 7.7 / 8.2 | 13.6 / 8.1 / 8.4 |
| A sweep of the table: GETs; KiB | 5; 31 | 5; 23 | 12; 432 | 12; 140 |

For 2,000 tables at the default grace period that is 16 MiB a second instead of 90. The sweep pays for unpacking, but comes only every ten minutes.

A small PUT (`BenchmarkSmallPut`, client and server, three runs each) took 340 / 410 / 340 µs of CPU. With the endpoint resolved once it
took 200 / 210 / 220, and with the stack grown as well 120 / 130 / 150. Growing the stack alone showed no steady gain.

## Real processes

540 tables, 4,000 events a second, a grace period of 10 s, one compactor on two threads, 30 s. One run each, at load 165 to 215.

| For each commit, with its fold, merges and sweep | Before | After |
|---|---|---|
| The compactor's CPU, ms | 16.8 | 12.0 |
| PUTs; GETs | 6.0; 4.1 | 5.1; 3.6 |
| Reads of the catalog | 4.9 | 4.3 |
| Merges | 0.50 | 0.30 |
| The worst lag of the run, s | 11.6 | 9.7 |

A run between the two, with only the first two changes, lagged by 16.4 s, so the machine decides the lag here more than the code does. What
remains has no large part: requests and encoding Parquet lead, and Iceberg's metadata is 4%. These runs do not show that 2,000 tables keep their lag.

## Not chosen

- **Committing every 10 s instead of 7.5.** It would save a quarter of everything, and use up half of what is left of the 15 s. Lag is what
  broke, so we kept the slack. `table.lag.ms` makes that trade for those who want it.
- **Fewer snapshots when there are many tables.** It is the simplest way to a small metadata.json, but time travel, and the outage that a
  streaming reader survives, would then shrink whenever somebody else made topics.
- **A gzip member for each piece**, which needs no arithmetic on checksums. Java's reader may stop after the first member.

## What it costs

PyIceberg reads a gzipped metadata.json 8 KiB at a time if it is pointed at the file. That added 2 s to plans of the seven-day table, and one
took 5.01 s. Through the REST catalog it gets the text, and opens no such file.

## Folding them

With 2,000 tables on six cores, a compactor spent 11% in zstd on pages of a few hundred bytes, about 9% making writers and growing their
buffers, and 6% decoding tables, layouts included. Since f86befe a page under 512 bytes is stored as it is, idle writers are bounded by their bytes and not
their number, and a folder fetches a layout only when it has changed. We did not profile it again; [fold-pace.md](fold-pace.md) has the run.
