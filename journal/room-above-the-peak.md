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

## The last runs: `7d321178`

Other machines, 256 of them. Brokers, compactors and catalog had as many as before, and took them as they came. **The load got the 50 quietest of 93,** by a probe of 8 s, and the store the next 38. Five stayed idle, and count as load below.
**These hosts were quieter throughout, and there was no control.** So the runs show what holds, and not how much of that the changes gained. One run each, from a cold start, without TLS.
No event was refused, lost, doubled or changed. The reports are `bench/results/room-*`.

| | The limit | 3M for 5 minutes, 40,000 partitions | 4.5M for 2 minutes, 60,000 partitions |
|---|---|---|---|
| Send to consume over all, p50 / p99, ms | 226 / 322 | **375 / 925: held** | 497 / **21,119: missed** |
| Its p99.9, and the longest, s | | 5.1, 18.9 | 49.5, 80.0 |
| Each load machine's p99: first / half / last, ms | | 553 / 652 / 9,679 | 1,000 / about 1,800 / 63,679 |
| Load machines over a second | | 4 of 50 | 49 of 50 |
| Their own lateness at p99, at most, ms | | Under 100 | 42 |
| Send to ack, p50 / p99, ms | 128 / 202 | 263 / 512 | 327 / 1,305 |
| Table lag: usual, worst, s | About 1 | 7.8, **9.5** | 8.7, **10.0** |
| Brokers, µs an event | | 16.2 | 17.4 |
| Compactors | 7 | 10.4 | 9.6 |
| Events a core-second | | 35,500 | 33,600 |
| Swaps; splits | | 1; 0 | 10; 0 |

**3M held with little to spare.** In five of its ten half minutes more than 1% of deliveries took over a second, and in the worst 2.4%. Where its time went, around the replay:

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 42 | 6.1 | 7 / 11 / 24 | 0 / 3 / 18 | 0 / 0 / 0 | 2 / 5 / 13 |
| broker, with a seat | 78 | 43.8 | 34 / 43 / 50 | 1 / 8 / 28 | 0 / 0 / 0 | 80 / 105 / 118 |
| catalog | 3 | 3.9 | 24 / 24 / 36 | 7 / 7 / 8 | 23 / 23 / 27 | 20 / 20 / 45 |
| compactor | 40 | 33.0 | 30 / 42 / 55 | 1 / 3 / 13 | 0 / 0 / 0 | 18 / 26 / 36 |
| load | 55 | 0.0 | 48 / 53 / 63 | 1 / 5 / 28 | 0 / 0 / 0 | 46 / 46 / 46 |
| store | 38 | 24.5 | 45 / 50 / 56 | 2 / 4 / 10 | 9 / 12 / 15 | 171 / 188 / 201 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 17.7 | 33 | 125 | 44 / 49 / 74 | 0.1 times the mean, 35%, 2% |
| commit: spacing | 17.6 | 36 | 359 | 34 / 39 / 41 | 0.1 times the mean, 35%, 2% |
| commit: swap | 17.6 | 31 | 62 | 10 / 14 / 16 | 0.3 times the mean, 53%, 3% |
| commit: upload | 17.6 | 189 | 498 | 208 / 270 / 275 | 0.1 times the mean, 31%, 1% |
| fold: encode | 54.2 | 376 | 968 | 353 / 503 / 588 | 1.3 times the mean, 55%, 5% |
| fold: get | 54.1 | 446 | 990 | 460 / 580 / 681 | 1.2 times the mean, 53%, 3% |
| fold: memory | 54.3 | 31 | 62 | 0 / 0 / 0 | 0.6 times the mean, 25%, 1% |
| fold: propose | 54.3 | 31 | 62 | 9 / 10 / 10 | 1.3 times the mean, 53%, 3% |
| fold: put | 74.0 | 227 | 835 | 277 / 323 / 420 | 0.7 times the mean, 39%, 1% |
| fold: readback | 74.4 | 184 | 767 | 216 / 243 / 269 | 0.9 times the mean, 55%, 5% |
| fold: survey | 50.3 | 83 | 202 | 79 / 88 / 93 | 1.0 times the mean, 27%, 1% |
| fold: wait | 50.3 | 3002 | 3985 | 2616 / 2644 / 2804 | 1.1 times the mean, 35%, 2% |
| ingest: claim | 806.1 | 6 | 27 | 6 / 10 / 16 | 1.1 times the mean, 50%, 9% |
| ingest: commit | 4045.2 | 9 | 33 | 10 / 12 / 15 | 0.0 times the mean, 4%, 0% |
| ingest: earlier_claims | 4045.2 | 8 | 113 | 15 / 24 / 34 | 1.1 times the mean, 30%, 0% |
| ingest: encode | 806.0 | 4 | 15 | 4 / 5 / 9 | 1.1 times the mean, 50%, 9% |
| ingest: gather | 808.3 | 96 | 115 | 96 / 97 / 98 | 1.1 times the mean, 44%, 0% |
| ingest: put | 806.2 | 135 | 253 | 132 / 143 / 169 | 0.0 times the mean, 9%, 0% |
| live: fold | 0.1 | 1225 | 1930 | 1260 / 1435 / 1590 | 0.8 times the mean, 28%, 0% |
| live: part | 5.9 | 720 | 1289 | 708 / 786 / 923 | 2.2 times the mean, 9%, 2% |
| live: publish | 0.1 | 185 | 255 | 184 / 207 / 209 | 0.8 times the mean, 43%, 18% |
| live: survey | 0.1 | 63 | 113 | 53 / 59 / 84 | 1.6 times the mean, 9%, 0% |
| read: earlier_gets | 131492.8 | 2 | 167 | 30 / 36 / 46 | 1.5 times the mean, 43%, 2% |
| read: get | 131492.8 | 78 | 185 | 65 / 99 / 109 | 0.2 times the mean, 16%, 0% |

The last were four load machines whose consumers fell behind. They waited for a broker for about 5% of their time. One had lost 16% of its CPU, and the others under 4%, so the hosts do not explain them all.

At 4.5M, during the replay:

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 8 | 3.3 | 19 / 25 / 26 | 1 / 3 / 11 | 0 / 0 / 0 | 13 / 22 / 37 |
| broker, with a seat | 112 | 73.6 | 35 / 49 / 64 | 1 / 4 / 27 | 0 / 0 / 0 | 80 / 115 / 195 |
| catalog | 3 | 4.3 | 25 / 25 / 42 | 1 / 1 / 5 | 26 / 26 / 26 | 21 / 21 / 59 |
| compactor | 40 | 46.3 | 38 / 63 / 66 | 1 / 2 / 27 | 0 / 0 / 0 | 22 / 37 / 50 |
| load | 55 | 0.0 | 60 / 67 / 71 | 1 / 5 / 22 | 0 / 0 / 1 | 68 / 69 / 69 |
| store | 38 | 31.1 | 57 / 63 / 69 | 2 / 4 / 26 | 12 / 15 / 28 | 226 / 264 / 285 |

## Events a core-second: 1.22 times, against an aim of 1.5

A quiet machine of 32 cores, alternately, three times each, with every answer checked:

    STORE_IN=/dev/shm bench/run --no-sql --brokers 8 --compactors 4 --grace 10s -- --scale 0.5 --duration 50s --retention 30s

| | `0e9b0423` | `1f001a2f` |
|---|---|---|
| Events a core-second | 37,200; 41,500; 40,800 | **47,500; 49,700; 50,600** |
| Brokers' cores | 8.5; 6.9; 7.1 | 6.2; 6.1; 6.0 |
| Compactors' cores | 9.2; 8.7; 9.0 | 7.5; 7.3; 7.2 |
| The catalog's cores | 1.4; 1.4; 1.4 | 1.1; 1.1; 1.1 |
| Send to consume, p99, ms | 862; 454; 434 | 425; 431; 427 |
| Table lag, s | 9.1; 8.2; 8.1 | 7.8; 7.7; 7.8 |
| Bytes kept for an event | 118; 118; 117 | 117; 115; 115 |

A machine's first run is always its worst, and that was the old code's. Half way, at `f0db2573`, another machine gave 42,900 to 46,500 against 35,400 to 41,300.
Each change was timed by itself on a few busy cores: [folds](fold-cpu.md), [pages and merges](matching-whole-values.md), [the write path](write-path-cpu.md), [the read path](the-read-paths-cpu.md), [late consumers](consumers-out-of-step.md) and [moves](moves-that-can-help.md).

### Two more gains, not taken

On a third quiet machine, in turn, with the code shortly before the last:

| | As it is | A profile-guided build | That, and folds twice as wide (`--thrifty`) |
|---|---|---|---|
| Events a core-second | 46,800; 47,300; 48,500 | 47,000; 49,800; 50,700 | 50,000; 52,000; 50,600 |
| Compactors' cores | 7.7; 7.6; 7.4 | 7.8; 7.2; 7.0 | 6.7; 6.5; 6.6 |
| Table lag, s | 7.8; 7.8; 7.7 | 8.1; 7.8; 7.6 | 10.0; 9.8; 9.8 |

- **The profile gains 0 to 5%,** on the very traffic that it was taken from. It takes eight minutes of CPU to build, for each kind of build, and has to be kept fresh.
- **Wider folds gain 0 to 6% more,** for two of the seconds that a table has in hand when a compactor or a store node fails. They stay the operator's choice.

Two others were refused because a check would have covered less: [a 32-bit witness of a fold's cells](fold-cpu.md), and [knowing a retry by its fingerprint](bugs/retries-that-never-end.md).

## What stands in the way

- **Of 4.5M: a replay beside full seats.** Acknowledgements had a p99 of 716 ms before the replay and 1,630 during it. With 117 seats on 120 machines its spares share seats' machines. Ten seats were swapped in its first 13 s, nine of them for slow requests to the store.
- **Consumers that cannot receive fast enough.** Before the replay 6 to 8% of deliveries were late already. Late consumers waited for a broker for 9% of their time at the median, and 4 of 133 for over half. Each load machine must receive 112 MB/s through a tunnel. Whether its end or the broker's was the narrow one was not found.
- **Idle brokers do not take a seat's readers.** That was not built, since by those figures late consumers do not wait for their seats.
- **Of 1.5 times: flat profiles.** An event takes 20 µs, and the aim is 16. [The write path](write-path-cpu.md) is about twice its floor, and a third of it is the codec. Compactors take 10 µs against a floor of 7, and a quarter of that was reading back the only copy, which has to stay.
- **A seat's fixed cost.** Brokers take 16 µs an event on separate machines and 8 on one, since cells follow the count of partitions and each has a seat in every zone.
- **Ten times the partitions** was not run again, and one key for each cell's flush was not tried.
