# Where the time goes at the peak

**Status:** a record of runs.

**The question,** written before the run. One machine carries a sixth of the peak, with no network between its nodes. At full size a usual second has a p99 of 623 ms, where one machine has 425.
Which phases hold the difference, on which machines, and are those computing, sending or waiting? What do TLS and logins add? And what does a paused, cut off or capped machine cost the others, which one machine cannot show?

## The first table: `726abeee`

The machines are those of [cells at the peak](cells-at-the-peak.md): 3 of the catalog, 20 of the store, 78 for 200 brokers, 10 for 40 compactors and 30 of load. Three zones, defaults, 1.5M events/s for 110 s from a cold start.
**One run each,** in this order. The hosts took a median of 5% of a machine. After the first run, seven machines of the store and six of the load that had lost 15 to 56% were replaced; brokers, compactors and catalog kept theirs.
Every run acknowledged all 165 million events, and lost, doubled and changed none. The reports are `bench/results/where-*.json`.

| | The limit | TLS and logins, starved store | Plain | Control, `1a001b96` |
|---|---|---|---|---|
| Send to consume, p50, ms | 226 | 498 | **390** | 456 |
| Its p99 | 322 | 1,492 | **3,873** | 3,555 |
| Send to ack, p50 / p99 | 128 / 202 | 365 / 1,114 | **282 / 984** | 337 / 1,017 |
| Table lag, s | About 1 | 35.9 | **12.7** | 29.1 |
| Brokers' cores | | 31.9 | **28.5** | 42.8 |
| Compactors' cores | 10.5 | 19.3 | **18.7** | 20.7 |
| The most that a broker's machine lost to its host, in the measured 50 s | | 27% | 30% | 54% |

**How the limit is counted.** An event waits up to 50 ms in its producer. It needs one PUT, a commit of two round trips and a sync (8 ms), and one GET in the other zones. The store's requests take 100 ms at the median and 10 ms a MiB, and one in fifty takes over 400.
The quicker of two such requests for 1 MiB takes 95 ms, or 162 at p99. Drawing those 200,000 times gives the column. It allows no time to gather a flush, and so no bound on the bill.
A table needs six requests in a row (GET, PUT, read-back, and the commit's uploads) and the encoding. The compactors' floor is an estimate of 7 µs an event.

The plain run, from its 12th to its 62nd second, by `bench/where.py`. A machine is the unit: half of them, 90% and the last. The rest of a machine's time it is idle, waiting for the next request or for the store.
Computing includes the network's tunnel, which runs on the same cores. The stages of folds and commits have coarse buckets, so their means are the better guide.

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 28 | 5.2 | 7 / 13 / 18 | 4 / 12 / 17 | 0 / 0 / 0 | 4 / 12 / 28 |
| broker, with a seat | 50 | 23.0 | 24 / 32 / 38 | 4 / 17 / 30 | 0 / 0 / 0 | 48 / 119 / 126 |
| catalog | 3 | 3.0 | 25 / 25 / 45 | 4 / 4 / 47 | 41 / 41 / 62 | 34 / 34 / 140 |
| compactor | 10 | 19.3 | 64 / 75 / 82 | 6 / 9 / 16 | 0 / 0 / 0 | 42 / 47 / 57 |
| load | 30 | 0.0 | 34 / 37 / 39 | 4 / 20 / 24 | 0 / 0 / 0 | 38 / 38 / 38 |
| store | 20 | 12.7 | 40 / 45 / 50 | 6 / 16 / 21 | 9 / 12 / 12 | 167 / 196 / 219 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 13.1 | 42 | 456 | 51 / 73 / 107 | 0.1 times the mean, 66%, 16% |
| commit: spacing | 13.1 | 34 | 350 | 15 / 38 / 57 | 0.1 times the mean, 66%, 16% |
| commit: swap | 13.1 | 34 | 191 | 20 / 28 / 31 | 3.1 times the mean, 61%, 5% |
| commit: upload | 13.1 | 207 | 765 | 219 / 232 / 296 | 0.4 times the mean, 82%, 7% |
| fold: encode | 26.5 | 643 | 1986 | 690 / 908 / 911 | 0.7 times the mean, 61%, 5% |
| fold: get | 26.5 | 416 | 997 | 424 / 499 / 504 | 1.2 times the mean, 75%, 8% |
| fold: memory | 26.4 | 31 | 62 | 0 / 1 / 1 | 1.2 times the mean, 82%, 7% |
| fold: propose | 26.4 | 32 | 185 | 20 / 22 / 36 | 0.7 times the mean, 61%, 5% |
| fold: put | 43.8 | 225 | 892 | 286 / 336 / 350 | 0.5 times the mean, 60%, 9% |
| fold: readback | 44.1 | 188 | 845 | 234 / 258 / 276 | 0.5 times the mean, 60%, 9% |
| fold: survey | 25.3 | 84 | 455 | 99 / 107 / 109 | 1.1 times the mean, 67%, 3% |
| fold: wait | 25.3 | 2972 | 6922 | 2602 / 2760 / 3358 | 0.6 times the mean, 61%, 5% |
| ingest: claim | 404.0 | 5 | 52 | 7 / 16 / 357 | 0.0 times the mean, 9%, 3% |
| ingest: commit | 1820.7 | 14 | 108 | 18 / 21 / 93 | 0.0 times the mean, 18%, 5% |
| ingest: earlier_claims | 1820.7 | 9 | 211 | 22 / 46 / 381 | 0.0 times the mean, 9%, 3% |
| ingest: encode | 403.8 | 4 | 34 | 4 / 9 / 1317 | 0.0 times the mean, 9%, 3% |
| ingest: gather | 405.3 | 100 | 241 | 101 / 127 / 176 | 0.9 times the mean, 20%, 2% |
| ingest: put | 404.1 | 134 | 259 | 133 / 171 / 269 | 0.0 times the mean, 9%, 3% |
| live: fold | 0.1 | 937 | 1290 | 995 / 1191 / 1221 | 1.0 times the mean, 5%, 3% |
| live: part | 2.8 | 753 | 1279 | 767 / 948 / 1030 | 0.4 times the mean, 6%, 6% |
| live: publish | 0.1 | 135 | 170 | 136 / 149 / 156 | 1.0 times the mean, 21%, 5% |
| live: survey | 0.1 | 142 | 254 | 149 / 189 / 207 | 1.0 times the mean, 5%, 3% |
| read: earlier_gets | 55550.9 | 2 | 177 | 29 / 39 / 204 | 0.1 times the mean, 9%, 3% |
| read: get | 55550.9 | 72 | 244 | 65 / 138 / 805 | 0.1 times the mean, 19%, 30% |

### Why the last were last

- **Brokers mostly wait.** A seat's machine computes a quarter of the time. A typical event is within twice the limit, and its excess is coordination: the wait for a flush (up to 100 ms), for earlier claims, and for earlier GETs.
- **The p99 is twelve times the limit, and is all long tail: slower machines that kept their clients.** In the first 26 s, brokers that had just lost their seats applied backpressure to the clients that they still had, and acknowledgements took up to 19 s.
  From the 45th to the 88th second, acknowledgements were on time and 3 to 5% of events reached consumers up to 11 s late. One seat's machine had lost 30% of its CPU, and its reads took 805 ms on average, but [it was not the cause](a-new-seats-backlog.md#the-seat-whose-reads-took-805-ms).
- **The last machine of most write stages had almost no work.** Those are spares and former seats with a handful of flushes. They matter only for the clients that they held.
- **Compactors are busy,** at 64 to 82% of their machines, but half of a table's lag is the wait for the next round.
- **The control had worse hosts** in its measured time, so its tail is no fair measure of the old code. The secured run had a starved store, so it does not show what TLS costs in latency. It shows about 3 cores of brokers and 4 of the store.

So the order of work is: move clients off slow brokers, then shorten the waits, and give compactors less to do.

## The second table: `eb4fedb3`, with lean entries and the fixes for slow seats

Other machines of the same sizes. [The run and its control](three-times-and-failing.md) gave a p50 of 376 ms and a p99 of 880, which are 1.7 and 2.7 times the limit.
Brokers still mostly wait. The last were a store machine that lost 60% of its CPU and a broker's that lost 40%.

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 37 | 7.5 | 9 / 13 / 18 | 3 / 12 / 40 | 0 / 0 / 0 | 5 / 10 / 14 |
| broker, with a seat | 41 | 22.2 | 32 / 36 / 43 | 2 / 8 / 23 | 0 / 0 / 0 | 80 / 86 / 102 |
| catalog | 3 | 3.0 | 18 / 18 / 32 | 7 / 7 / 14 | 32 / 32 / 50 | 10 / 10 / 26 |
| compactor | 10 | 21.1 | 73 / 78 / 84 | 5 / 12 / 16 | 0 / 0 / 0 | 35 / 46 / 54 |
| load | 30 | 0.0 | 36 / 42 / 47 | 2 / 7 / 20 | 0 / 0 / 0 | 38 / 38 / 38 |
| store | 20 | 12.5 | 45 / 49 / 53 | 3 / 19 / 60 | 10 / 15 / 44 | 185 / 229 / 239 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 17.6 | 43 | 409 | 103 / 144 / 172 | 0.1 times the mean, 67%, 5% |
| commit: spacing | 17.6 | 39 | 598 | 47 / 86 / 103 | 0.1 times the mean, 67%, 5% |
| commit: swap | 17.5 | 34 | 181 | 26 / 40 / 49 | 1.2 times the mean, 68%, 12% |
| commit: upload | 17.6 | 228 | 969 | 298 / 359 / 420 | 0.1 times the mean, 67%, 5% |
| fold: encode | 27.4 | 842 | 3899 | 1131 / 1228 / 1498 | 0.7 times the mean, 67%, 5% |
| fold: get | 27.3 | 507 | 1865 | 545 / 633 / 676 | 0.9 times the mean, 68%, 12% |
| fold: memory | 27.4 | 31 | 62 | 1 / 2 / 6 | 1.2 times the mean, 71%, 3% |
| fold: propose | 26.2 | 32 | 91 | 21 / 23 / 24 | 1.1 times the mean, 84%, 5% |
| fold: put | 46.5 | 243 | 1693 | 370 / 419 / 450 | 0.7 times the mean, 76%, 16% |
| fold: readback | 46.5 | 199 | 1362 | 278 / 345 / 364 | 0.4 times the mean, 67%, 5% |
| fold: survey | 23.4 | 110 | 468 | 131 / 143 / 148 | 0.8 times the mean, 68%, 12% |
| fold: wait | 23.4 | 3046 | 9271 | 3029 / 3334 / 3357 | 0.7 times the mean, 67%, 5% |
| ingest: claim | 409.5 | 5 | 21 | 6 / 9 / 29 | 0.0 times the mean, 10%, 40% |
| ingest: commit | 2053.2 | 13 | 39 | 14 / 16 / 40 | 0.0 times the mean, 6%, 0% |
| ingest: earlier_claims | 2053.2 | 8 | 165 | 18 / 28 / 104 | 0.0 times the mean, 9%, 3% |
| ingest: encode | 409.5 | 3 | 15 | 3 / 5 / 13 | 0.5 times the mean, 14%, 2% |
| ingest: gather | 413.4 | 96 | 115 | 94 / 95 / 98 | 0.4 times the mean, 16%, 23% |
| ingest: put | 409.7 | 134 | 274 | 136 / 166 / 280 | 0.0 times the mean, 6%, 0% |
| live: fold | 0.1 | 1703 | 2871 | 1468 / 1744 / 2047 | 1.0 times the mean, 6%, 1% |
| live: part | 4.5 | 796 | 1927 | 828 / 1006 / 1034 | 0.5 times the mean, 14%, 17% |
| live: publish | 0.1 | 235 | 381 | 227 / 259 / 291 | 1.0 times the mean, 35%, 6% |
| live: survey | 0.1 | 214 | 378 | 213 / 239 / 282 | 1.0 times the mean, 6%, 1% |
| read: earlier_gets | 65536.0 | 2 | 170 | 29 / 35 / 42 | 0.5 times the mean, 16%, 23% |
| read: get | 65536.0 | 70 | 180 | 63 / 109 / 129 | 0.1 times the mean, 15%, 3% |

## At three times the peak

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 3 | 3.8 | 48 / 48 / 62 | 29 / 29 / 55 | 0 / 0 / 0 | 65 / 65 / 65 |
| broker, with a seat | 117 | 79.4 | 34 / 48 / 64 | 5 / 13 / 41 | 0 / 0 / 0 | 74 / 111 / 187 |
| catalog | 3 | 4.7 | 34 / 34 / 34 | 9 / 9 / 12 | 48 / 48 / 50 | 42 / 42 / 48 |
| compactor | 40 | 54.7 | 45 / 57 / 71 | 2 / 7 / 11 | 0 / 0 / 0 | 28 / 40 / 47 |
| load | 50 | 0.0 | 57 / 63 / 68 | 3 / 8 / 51 | 0 / 0 / 0 | 68 / 69 / 69 |
| store | 44 | 36.9 | 53 / 59 / 66 | 5 / 28 / 56 | 12 / 21 / 39 | 227 / 269 / 357 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 17.4 | 57 | 413 | 75 / 92 / 108 | 0.2 times the mean, 41%, 1% |
| commit: spacing | 17.4 | 39 | 449 | 40 / 47 / 60 | 0.2 times the mean, 46%, 1% |
| commit: swap | 17.3 | 43 | 167 | 47 / 55 / 60 | 0.2 times the mean, 52%, 1% |
| commit: upload | 17.4 | 222 | 901 | 257 / 316 / 431 | 0.2 times the mean, 41%, 1% |
| fold: encode | 79.7 | 428 | 996 | 457 / 570 / 700 | 1.1 times the mean, 71%, 2% |
| fold: get | 79.8 | 457 | 994 | 485 / 518 / 571 | 0.9 times the mean, 38%, 1% |
| fold: memory | 79.7 | 31 | 62 | 0 / 0 / 0 | 1.1 times the mean, 71%, 2% |
| fold: propose | 79.6 | 41 | 144 | 46 / 48 / 52 | 1.1 times the mean, 71%, 2% |
| fold: put | 99.9 | 300 | 1352 | 353 / 389 / 516 | 0.9 times the mean, 56%, 4% |
| fold: readback | 100.1 | 205 | 966 | 260 / 296 / 391 | 0.9 times the mean, 56%, 4% |
| fold: survey | 76.6 | 172 | 617 | 188 / 211 / 249 | 1.5 times the mean, 45%, 11% |
| fold: wait | 76.6 | 2955 | 3987 | 2608 / 2674 / 2735 | 1.0 times the mean, 37%, 1% |
| ingest: claim | 1167.7 | 6 | 100 | 10 / 21 / 46 | 0.0 times the mean, 7%, 28% |
| ingest: commit | 5357.2 | 41 | 158 | 49 / 53 / 66 | 0.2 times the mean, 48%, 13% |
| ingest: earlier_claims | 5357.2 | 37 | 549 | 57 / 123 / 287 | 0.1 times the mean, 7%, 28% |
| ingest: encode | 1167.8 | 4 | 92 | 6 / 18 / 60 | 0.3 times the mean, 55%, 25% |
| ingest: gather | 1176.3 | 98 | 249 | 103 / 113 / 174 | 0.2 times the mean, 55%, 25% |
| ingest: put | 1167.4 | 148 | 465 | 151 / 196 / 299 | 0.0 times the mean, 7%, 28% |
| live: fold | 0.1 | 2676 | 4342 | 2777 / 3066 / 3077 | 1.0 times the mean, 38%, 1% |
| live: part | 8.4 | 899 | 2911 | 850 / 1114 / 2802 | 0.4 times the mean, 62%, 18% |
| live: publish | 0.1 | 242 | 381 | 196 / 266 / 329 | 1.0 times the mean, 62%, 18% |
| live: survey | 0.1 | 214 | 1276 | 207 / 285 / 1131 | 1.0 times the mean, 62%, 18% |
| read: earlier_gets | 155312.0 | 2 | 369 | 40 / 70 / 370 | 0.6 times the mean, 57%, 6% |
| read: get | 155312.0 | 11 | 381 | 43 / 72 / 633 | 0.0 times the mean, 20%, 55% |
