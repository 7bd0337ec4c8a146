# The highest rate at which every promise holds

**Status:** a record of runs.

**The questions,** written before the runs. One machine carries half the peak, and its brokers share no links and lose CPU together, so it cannot answer them.

1. On 200 brokers and 40 compactors, at which rate does a promise first break as the rate rises, and which stage, on which machines, breaks it?
2. How much of a late run is the load generator's own lateness?
3. After the changes that this leads to, does 3M events/s hold for five minutes?

## The first run: `77ba9b62`, with a rising rate

257 virtual machines, 2 ms apart, whose network is a tunnel on their own cores: 3 of the catalog (8 cores), and with 4 cores 44 of the store, 120 for 200 brokers, 40 for 40 compactors and 50 of load. None was replaced.
Three zones, no TLS, a grace of 20 s and a retention of 90 s. `tarn load --scale 2 --steps 1500000,2250000,3000000,3750000,4500000 --duration 225s`, so each rate lasted 45 s, over 40,000 partitions. The replay began at 112 s.
**One run.** All 675 million events were acknowledged, and none was lost, doubled or changed. The report is `bench/results/rising-first.*`.

| Events a second | The limit | 1.5M | 2.25M | 3M | 3.75M | 4.5M |
|---|---|---|---|---|---|---|
| Send to consume, p50, ms | 226 | 378 | 390 | 427 | 447 | 485 |
| **Over a second, of all deliveries** (the promise is 1%) | | **1.8%** | **2.0%** | **7.0%** | **11.7%** | **13.9%** |
| Load machines that lost under a tenth of their CPU | | 38 | 37 | 36 | 31 | 30 |
| The p99 of their usual second: half / last, ms | 322 | 622 / 763 | 614 / 836 | 678 / 869 | 810 / 1,493 | 958 / 1,301 |
| The same of the others | | 650 / 1,636 | 629 / 3,207 | 810 / 25,967 | 991 / 41,471 | 1,326 / 72,319 |
| Table lag: usual, worst, s | About 1 | 7.5, 9.2 | 8.1, 9.1 | 8.4, 9.4 | 9.1, **18.2** | 10.3, **18.7** |
| Cells at its end | | 26 | 26 | 27 | 38 | 47 |

[The limit](where-the-time-goes.md#the-first-table-726abeee) is counted as before. At 3M, with the replay:

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 24 | 11.9 | 19 / 29 / 39 | 7 / 18 / 49 | 0 / 0 / 1 | 23 / 37 / 45 |
| broker, with a seat | 96 | 57.3 | 31 / 38 / 49 | 3 / 18 / 34 | 0 / 0 / 0 | 73 / 100 / 114 |
| catalog | 3 | 4.6 | 25 / 25 / 40 | 9 / 9 / 34 | 29 / 29 / 38 | 15 / 15 / 58 |
| compactor | 40 | 40.1 | 32 / 44 / 63 | 3 / 16 / 44 | 0 / 0 / 1 | 16 / 22 / 33 |
| load | 50 | 0.0 | 46 / 52 / 57 | 7 / 31 / 55 | 0 / 0 / 0 | 47 / 48 / 48 |
| store | 44 | 29.3 | 40 / 46 / 52 | 7 / 18 / 46 | 10 / 18 / 26 | 155 / 175 / 218 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 17.8 | 35 | 189 | 44 / 68 / 73 | 0.1 times the mean, 22%, 3% |
| commit: spacing | 17.8 | 36 | 248 | 22 / 41 / 55 | 0.1 times the mean, 22%, 3% |
| commit: swap | 17.8 | 31 | 62 | 17 / 18 / 18 | 0.1 times the mean, 41%, 23% |
| commit: upload | 17.8 | 194 | 486 | 212 / 249 / 271 | 0.1 times the mean, 22%, 3% |
| fold: encode | 51.8 | 480 | 1553 | 498 / 599 / 1054 | 0.5 times the mean, 24%, 44% |
| fold: get | 51.9 | 428 | 987 | 441 / 542 / 654 | 0.9 times the mean, 40%, 10% |
| fold: memory | 52.1 | 31 | 62 | 0 / 0 / 1 | 0.5 times the mean, 24%, 44% |
| fold: propose | 51.6 | 31 | 62 | 14 / 16 / 28 | 0.2 times the mean, 10%, 19% |
| fold: put | 70.2 | 256 | 940 | 302 / 378 / 560 | 0.4 times the mean, 24%, 44% |
| fold: readback | 70.0 | 196 | 873 | 244 / 273 / 287 | 0.4 times the mean, 24%, 44% |
| fold: survey | 50.2 | 95 | 241 | 95 / 108 / 156 | 0.2 times the mean, 10%, 19% |
| fold: wait | 50.2 | 2999 | 3984 | 2621 / 2649 / 4036 | 0.2 times the mean, 10%, 19% |
| ingest: claim | 836.9 | 6 | 36 | 9 / 24 / 96 | 0.0 times the mean, 30%, 9% |
| ingest: commit | 3954.0 | 13 | 43 | 14 / 16 / 18 | 1.4 times the mean, 24%, 5% |
| ingest: earlier_claims | 3954.0 | 10 | 223 | 23 / 52 / 231 | 0.0 times the mean, 6%, 10% |
| ingest: encode | 837.3 | 4 | 24 | 5 / 8 / 41 | 0.4 times the mean, 21%, 5% |
| ingest: gather | 826.8 | 97 | 230 | 99 / 135 / 168 | 0.1 times the mean, 32%, 10% |
| ingest: put | 835.5 | 140 | 290 | 139 / 162 / 284 | 0.0 times the mean, 8%, 8% |
| live: fold | 0.1 | 1784 | 2890 | 1844 / 1844 / 2216 | 1.0 times the mean, 47%, 5% |
| live: part | 5.5 | 798 | 1892 | 845 / 1064 / 1683 | 0.2 times the mean, 18%, 49% |
| live: publish | 0.1 | 192 | 255 | 179 / 179 / 196 | 1.0 times the mean, 32%, 30% |
| live: survey | 0.1 | 128 | 170 | 118 / 118 / 132 | 1.0 times the mean, 32%, 30% |
| read: earlier_gets | 125695.8 | 2 | 214 | 33 / 42 / 62 | 1.8 times the mean, 29%, 29% |
| read: get | 125695.8 | 72 | 230 | 63 / 110 / 168 | 0.1 times the mean, 39%, 4% |

### Why the last were last

- **Counted over all, no rate held.** The long tail was consumers on load machines that lost 30 to 55% of their CPU. Each must receive 74 MB/s at 3M, and they spent about 80% of their time receiving, and under 20% waiting for a broker.
- **A generator's own lateness does not show that.** Four of the five worst woke within 55 ms at p99. It was their tunnel that starved, so the host's share of the CPU has to be read too. The report has every machine's figures.
- **Four of the eight swaps blamed a seat for its consumers,** whose machines were at fault.
- **Brokers mostly wait.** In six windows of 15 s, at most 1.1% of acknowledgements took over 584 ms inside a broker. A seat took about 0.45 cores at 20,000 events/s and 0.55 at 42,000, so most of its cost is fixed.
- **The longest acknowledgements, up to 14 s, came with splits.** With more than 256 machines this network delays the first packets to a new peer, so part of that may not be Tarn's.
- **Above 3M, tables were late while compactors were half idle.** Drafts of commits and surveys had a p99 of 3 s.
