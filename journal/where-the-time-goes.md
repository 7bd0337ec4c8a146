# Where the time goes at the peak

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
