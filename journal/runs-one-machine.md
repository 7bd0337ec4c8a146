# Benchmarks on one machine

**Status:** a record of runs.

> This page stood in the manual until that was [rewritten](the-manual.md). "Now" and "the present code" mean `ed0a052` or earlier.

No figure here is of the present code, whose acknowledgements wait for the transcript. [Its figures](bugs/a5-lost-catalog-loses-events.md#under-load) are worse.
The latest are in [the fleet's shape](#the-fleets-shape) and in [One machine, against 0abc5be](#one-machine-against-0abc5be). On eight large brokers that code takes a fifth more CPU than that release.
The rest of this page is of earlier code still. All of it is from before [acknowledgements waited for the transcript](bugs/transcript-delays-consumers.md).

With everything on one 32-core machine, the generator and the store included, e1d4f4b kept every promise at **900,000 events/s for ten
minutes**: 60% of Larkfield's peak, with typed tables and 1.1 records a batch. The p99 was 483 ms, table lag 7.5 s at most, and brokers,
compactors and catalog did **49,800 events for each core-second**. **For 75 s it kept every promise at 1,125,000 events/s**, with a p99 of 811 ms.

Each is one run of e1d4f4b, and no higher rate was tried with that commit. To repeat them, after `make build && go test -c -o bin/floor ./bench/fold`:

```
STORE_IN=/dev/shm NICE=0 bench/suite --seconds 600 larkfield@0.6
STORE_IN=/dev/shm bench/suite --seconds 75 larkfield@0.75
```

Earlier commits were late for ten minutes at 1,050,000 events/s, and once at 900,000, and for one minute at 1,200,000. Every violation on this page is
lateness, but for [one that retention explains](#one-machine-against-0abc5be). Clusters of many machines are in [benchmarks-fleet.md](runs-fleet.md), and SQL in [benchmarks-analysts.md](runs-analysts.md).

![Latency against rate, and CPU by role](plots/one-machine.png)

## Targets

These are our own goals, and stricter than the promises of 1 s and 15 s. Scale 1 is Larkfield's peak, and [the floor](#method) is the least work that an event needs.
The figures are of e1d4f4b, unless another commit is named. Scale 0.45 is three runs of 60 s, 0.6 is ten minutes, and 0.7 and 0.75 are 75 s.

| Target | Measured | |
|---|---|---|
| Scale 1, sustained | 0.6 for ten minutes, and 0.75 for 75 s | **missed** |
| 100,000 events a core-second | 41,820 to 43,555 at 0.45; 49,755 at 0.6; 51,104 at 0.7; 52,306 at 0.75 | **missed**, by two times |
| At most 2.5 times the floor's CPU | 3.3 to 3.5 times at 0.45; 2.7 at 0.6; 2.9 at 0.7. It was 2.4 at 0.75, where the floor itself ran slower | **missed** |
| p99 500 ms | 463 to 470 ms at 0.45; 483 at 0.6; 588 at 0.7; 811 at 0.75 | met up to 0.6, **missed** above |
| p99.9 1 s | 573 to 616 ms at 0.45; 608 at 0.6; 712 at 0.7; 1,073 at 0.75 | met up to 0.7, **missed** at 0.75 |
| Table lag 10 s | 7.7, 8.3 and 9.9 s at 0.45; 7.5 at 0.6; 9.3 at 0.7; 11.3 at 0.75 | met up to 0.7, **missed** at 0.75 |
| A `live` load in 3 s (p99) | 1.2 to 1.4 s at 0.45; 1.9 at 0.6; 2.5 at 0.7; 4.5 at 0.75 | met up to 0.7, **missed** at 0.75 |
| Replay at twice the topic's peak | 2.1 to 2.4 times the topic's rate at the run's scale: 318,000 to 483,000 events/s. It is [paced](pacing-replay.md); scale 1 would need 600,000 | met at these scales |
| Replay raises the producers' p99 by 10% at most | +1, -4 and -6% at 0.45; +14% at 0.6; +7% at 0.7; +48% at 0.75 | met at 0.45 and 0.7, **missed** at 0.6 and 0.75 |
| Each node under 3 GiB, and its flag | Brokers 2,337 MiB of 2,560; compactors 2,568 of 2,816 | met |
| 100 bytes of memory for a producer in a partition | [81 bytes](producer-progress.md), when it writes to all of a lane's partitions | met |
| `crowd` at scale 0.25 | p99 669 ms, lag 9.2 s, for 40 s (53ab37d) | met |
| `many-tables` at scale 0.25 | p99 533 ms, lag 12.7 s, for 40 s (c8ac120). For 2,000 tables see [the journal](small-tables.md) | met |
| `spray` at scale 0.25 | p99 565 ms, lag 7.3 s, for 40 s (ab2de5e) | met |
| The highest rates of those three | None was run above 0.25 (375,000 events/s) on this machine | **not measured** |
| Three times Kafka with the Iceberg sink | 2.9 times Kafka at its best, with 48 partitions; ten times with 800 | [**just missed**](runs-kafka.md) |

**The bottleneck is the machine's CPU.** At scale 0.7 an event costs 26 µs: 9.2 in brokers, 7.9 in compactors, 1.9 in the
catalog, 5.5 in the generator and 1.2 in the store. Scale 1 leaves 21 µs on 32 cores. These are virtual cores that slow each
other: the floor costs 5.3 µs with the machine idle (53ab37d) and 6.5 to 8.5 µs beside the load. What was tried is in the journal,
for [brokers](broker-cpu.md) and for [tables](table-side-cpu.md).

## The fleet's shape

Eight large brokers hide what 200 small ones cost. `bench/shape` runs a twelfth of the fleet: 16 brokers (15 in three zones), four compactors, and 120,000 events/s from 174 producers
over 1,600 partitions. These are medians of three runs of four minutes, against the same `standard` store and the same load. No run had a violation or a refusal.

| | `0abc5be` | `bf1811f` | Target | |
|---|---|---|---|---|
| Send to consume, p50 / p99 / p99.9 | 262 / 489 / 606 ms | 201 / 304 / 372 ms | 200 / 320 / 450 | met, but for 1 ms of the median |
| Events a core-second | 18,563 | 23,691: 1.28 times | 2 times | **missed** |
| The same with [`--writers all`](../docs/operate/sizing.md#writers-and-spares) | 18,501 | 21,997: 1.19 times | 1.4 times | **missed** |
| Its p99 | 493 ms | 489 ms | no worse | met |
| Three zones: p99 | 674 ms | 422 ms | 450 | met |
| Three zones: events a core-second | 19,157 | 18,265: 0.95 times | 1.7 times | **missed** |
| Three zones: bytes that cross, as a share of Kafka's | 3.0% | 1.5% | under 1% | **missed** |

**The compactors take back most of what the brokers save.** An event costs a broker 13 µs where it cost 34, and a compactor 22 where it cost 13. They now [check what they write](../docs/concepts/durability.md#checksums) and scrub it.

```
make build && bench/shapes
bench/shapes --servers path/to/0abc5be/tarn --no-writers-flag
```

The two commits ran alternately on an otherwise idle machine with 32 virtual cores (AMD EPYC), with the store and the catalog in memory. Each time the three modes ran at once, and kept
23 to 28 cores busy. Such cores slow each other, so compare the figures for CPU only within this table. In the first run of `0abc5be` the machine also waited for its host.
That release has no `--writers`, so its `all` is a second default. Retention was two minutes, so merging, expiry and the sweep all ran. [shape.csv](../bench/results/shape.csv) has every column.

| Round | Commit | Mode | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Broker / compactor / catalog, µs an event | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|
| 1 | 0abc5be | default | 277 / 558 / 753 | 12.5 | 19,113 | 32.1 / 14.3 / 5.9 | 177 / 430 |
| 1 | 0abc5be | all | 275 / 556 / 834 | 14.0 | 19,294 | 31.7 / 14.2 / 5.9 | 177 / 418 |
| 1 | 0abc5be | zones | 418 / 920 / 1,275 | 12.1 | 18,727 | 29.1 / 15.2 / 9.1 | 186 / 800 |
| 1 | bf1811f | default | 202 / 304 / 372 | 10.1 | 23,430 | 13.1 / 22.6 / 7.1 | 136 / 329 |
| 1 | bf1811f | all | 257 / 490 / 608 | 8.2 | 21,683 | 16.2 / 22.1 / 7.9 | 184 / 306 |
| 1 | bf1811f | zones | 295 / 422 / 485 | 8.5 | 18,012 | 20.3 / 23.1 / 12.1 | 172 / 697 |
| 2 | 0abc5be | default | 262 / 489 / 606 | 8.3 | 18,515 | 34.4 / 13.3 / 6.3 | 178 / 437 |
| 2 | 0abc5be | all | 263 / 488 / 605 | 9.9 | 18,054 | 35.6 / 13.5 / 6.3 | 176 / 450 |
| 2 | 0abc5be | zones | 387 / 669 / 803 | 8.6 | 19,157 | 28.4 / 14.1 / 9.8 | 183 / 753 |
| 2 | bf1811f | default | 201 / 300 / 350 | 9.9 | 23,691 | 13.0 / 22.2 / 7.0 | 135 / 332 |
| 2 | bf1811f | all | 256 / 489 / 618 | 9.1 | 21,997 | 16.0 / 21.6 / 7.8 | 181 / 315 |
| 2 | bf1811f | zones | 296 / 425 / 490 | 8.4 | 18,265 | 20.0 / 23.0 / 11.7 | 174 / 697 |
| 3 | 0abc5be | default | 261 / 488 / 602 | 8.5 | 18,563 | 34.6 / 13.0 / 6.3 | 178 / 429 |
| 3 | 0abc5be | all | 261 / 493 / 630 | 8.2 | 18,501 | 34.8 / 12.9 / 6.4 | 177 / 423 |
| 3 | 0abc5be | zones | 385 / 674 / 807 | 9.1 | 19,164 | 28.7 / 13.8 / 9.7 | 181 / 778 |
| 3 | bf1811f | default | 200 / 304 / 389 | 8.9 | 25,082 | 11.8 / 21.2 / 7.0 | 142 / 301 |
| 3 | bf1811f | all | 255 / 482 / 585 | 9.0 | 22,482 | 15.9 / 21.0 / 7.7 | 186 / 316 |
| 3 | bf1811f | zones | 295 / 419 / 479 | 9.0 | 19,040 | 18.8 / 22.4 / 11.4 | 176 / 634 |

`bench/bill --times 12.5` prices the medians at Larkfield's rate, for a month. **That overstates the bill**, since 54 tables are committed as often in a small run as in a large one:
it makes $37,798 of the store costs of `0abc5be`, which were $21,630 at full size. So this run can neither confirm nor refute the target of $13,000. [The journal](flush-pace.md) has closer estimates.

| | The store, `0abc5be` | The store, `bf1811f` | Cores, before and after | Between zones, before and after |
|---|---|---|---|---|
| Default | $37,798 | $29,394 | $2,595 and $2,033 | |
| `--writers all` | $37,608 | $37,037 | $2,604 and $2,190 | |
| Three zones | $43,204 | $40,364 | $2,514 and $2,637 | $4,725 and $2,384 |

## Method

```
make bench               # 32 cores and 125 GiB, about 40 minutes before the comparison with Kafka
make bench SCALE=0.1     # a smaller machine; every other case shrinks in proportion
STORE_IN= make bench     # with the store's objects on the disk
bench/suite --seconds 40 crowd@0.25      # one row of a table below, after make bench
```

- AMD EPYC, 32 virtual cores, 125 GiB, nothing else in the virtual machine. Its host was shared.
- A fresh cluster for each run: eight brokers, four compactors, three catalog members, and the stand-in store's `standard`
  profile. Merge, expiry and sweep run.
- **Where a row says "memory", the store kept its objects in `/dev/shm`**, with the same added latency. The machine has one virtual
  disk, which [stalls](one-machine-stalls.md) under the store's writes. The catalog always syncs to that disk.
- **Compactors run at nice 7** (since 45d3d01, and the baseline's in the comparison), so tables give way to the stream. Rows that say "nice 0" are the exception.
- **Retention is 30 s and the grace period 10 s**, to fit the machine. So an event is merged once, into a small file.
- Load is open loop, and every promise is checked ([testing.md](../docs/internals/testing.md)). Each version brings its own generator.
- Memory was touched once before the first run. A new virtual machine otherwise spends a third of its time in the kernel.
- The floor (`BenchmarkFloor` in `bench/fold`) is a checksum, fast compression, and Tarn's own splitting into columns
  and Parquet writer, on the four large topics' events, on one core while the load runs. The ratio is the CPU of brokers,
  compactors and catalog for an event, over the floor's.
- [one-machine.csv](../bench/results/one-machine.csv) has every column, and `bench/plot-suite.py` draws the plot from it.
  The rows of 53ab37d and c8ac120 are in [one-machine-earlier.csv](../bench/results/one-machine-earlier.csv).

## Against the baseline

Alternately, in this order, on a quiet host. The [baseline](baseline.md) is the first commit that carried the workload.
By the medians, efficiency is 19% higher, the p99 is 466 ms against 641, and table lag 8.3 s against 11.3. Replay is slower, being paced: 319,000 events/s against 1,160,000.
Each row is `STORE_IN=/dev/shm bench/suite --tarn PROGRAM --seconds 60 larkfield@0.45`.

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 262 / 641 / 914 | 12.3 | 36,311 | 8.4 / 7.4 / 2.1 | 7.1 / 0.9 | 257 / 1,015 |
| e1d4f4b | memory | `larkfield@0.45` | 60 | yes | 235 / 463 / 573 | 7.7 | 43,234 | 8.1 / 5.4 / 1.7 | 4.5 / 1.0 | 254 / 1,121 |
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 267 / 699 / 1,227 | 11.1 | 35,516 | 8.5 / 7.5 / 2.1 | 7.1 / 0.9 | 259 / 987 |
| e1d4f4b | memory | `larkfield@0.45` | 60 | yes | 235 / 466 / 590 | 8.3 | 41,820 | 8.3 / 5.6 / 1.8 | 4.6 / 1.0 | 244 / 1,168 |
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 260 / 607 / 853 | 11.3 | 36,549 | 8.4 / 7.4 / 2.0 | 7.1 / 0.9 | 263 / 983 |
| e1d4f4b | memory | `larkfield@0.45` | 60 | yes | 234 / 470 / 616 | 9.9 | 43,555 | 8.0 / 5.5 / 1.7 | 4.4 / 1.0 | 254 / 1,149 |

The same comparison was made earlier with ab2de5e, which was 22% more efficient than the baseline. Its range overlaps that of e1d4f4b.

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 257 / 595 / 886 | 12.4 | 36,159 | 8.3 / 7.4 / 2.0 | 6.9 / 0.9 | 260 / 1,022 |
| ab2de5e | memory | `larkfield@0.45` | 60 | yes | 232 / 453 / 575 | 7.5 | 44,819 | 7.8 / 5.2 / 1.6 | 4.3 / 0.9 | 241 / 1,144 |
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 265 / 879 / 1,796 | 12.2 | 35,948 | 8.4 / 7.5 / 2.1 | 7.2 / 0.9 | 265 / 994 |
| ab2de5e | memory | `larkfield@0.45` | 60 | yes | 233 / 456 / 587 | 10.6 | 42,852 | 8.2 / 5.3 / 1.7 | 4.5 / 1.0 | 252 / 1,145 |
| 0375df2 | memory | `larkfield@0.45` | 60 | yes | 256 / 571 / 787 | 11.3 | 36,532 | 8.4 / 7.2 / 2.1 | 7.0 / 0.9 | 260 / 981 |
| ab2de5e | memory | `larkfield@0.45` | 60 | yes | 233 / 467 / 603 | 8.7 | 43,982 | 8.0 / 5.2 / 1.7 | 4.4 / 1.0 | 247 / 1,167 |

## Ten minutes

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| e1d4f4b | memory, nice 0 | `larkfield@0.6` | 600 | yes | 245 / 483 / 608 | 7.5 | 49,755 | 8.8 / 7.1 / 2.2 | 5.3 / 1.2 | 310 / 1,212 |
| fcf7313 | memory, nice 0 | `larkfield@0.6` | 600 | yes | 245 / 480 / 610 | 10.6 | 49,562 | 8.8 / 7.2 / 2.1 | 5.3 / 1.2 | 311 / 1,259 |
| fcf7313 | memory, nice 0 | `larkfield@0.5` | 600 | yes | 234 / 454 / 579 | 7.7 | 45,252 | 8.2 / 6.4 / 2.0 | 4.9 / 1.1 | 309 / 935 |
| ab2de5e | memory | `larkfield@0.7` | 600 | **late**: stream, table | 371 / 1,772 / 3,549 | 223.4 | 52,585 | 9.8 / 7.2 / 2.2 | 5.8 / 1.1 | 294 / 1,296 |
| ab2de5e | memory | `larkfield@0.6` | 600 | **late**: table | 276 / 597 / 776 | 15.3 | 48,609 | 8.6 / 7.8 / 2.1 | 5.4 / 1.2 | 305 / 1,204 |

The two runs at 0.6 that kept up ran one after the other, and differ in little but the lag. So it was not new code that made 0.6 pass. The late runs had their
compactors at nice 7, and a busier host: the cores waited for it 5.8% of the time at 0.7 and 2.9% at 0.6, against 0.1% or less in those two. At 0.7, 14 `live` loads were retried, the last because the tail
had grown too large to serve.

## The highest rate

One run each; the first four were made alternately. The cost of an event falls as the load rises, but the runs above 0.75 are late.

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| fcf7313 | memory | `larkfield@0.7` | 75 | yes | 309 / 667 / 836 | 10.2 | 50,264 | 9.7 / 8.4 / 2.1 | 5.8 / 1.3 | 308 / 1,665 |
| e1d4f4b | memory | `larkfield@0.7` | 75 | yes | 298 / 588 / 712 | 9.3 | 51,104 | 9.7 / 8.3 / 2.0 | 5.8 / 1.2 | 297 / 1,702 |
| fcf7313 | memory | `larkfield@0.75` | 75 | yes | 342 / 872 / 1,146 | 9.7 | 52,588 | 10.0 / 8.7 / 2.0 | 6.0 / 1.3 | 313 / 1,729 |
| e1d4f4b | memory | `larkfield@0.75` | 75 | yes | 327 / 811 / 1,073 | 11.3 | 52,306 | 9.8 / 9.0 / 2.0 | 5.9 / 1.3 | 320 / 1,762 |
| cd1edc9 | disk | `larkfield@0.65` | 60 | yes | 288 / 597 / 726 | 9.6 | 51,835 | 9.4 / 6.8 / 1.9 | 5.8 / 1.4 | 288 / 1,572 |
| cd1edc9 | memory | `larkfield@0.65` | 60 | yes | 278 / 652 / 847 | 9.4 | 51,027 | 9.7 / 6.8 / 2.1 | 5.8 / 1.2 | 291 / 1,509 |
| ab2de5e | memory | `larkfield@0.7` | 75 | yes | 285 / 578 / 717 | 9.9 | 51,110 | 9.8 / 8.1 / 2.0 | 5.8 / 1.2 | 303 / 1,748 |
| cd1edc9 | disk | `larkfield@0.8` | 60 | **late**: stream | 468 / 2,037 / 2,551 | 11.4 | 57,957 | 9.9 / 7.8 / 1.8 | 6.2 / 1.7 | 326 / 1,782 |
| cd1edc9 | memory | `larkfield@0.8` | 60 | **late**: stream | 442 / 1,303 / 1,647 | 10.0 | 56,544 | 10.3 / 7.8 / 2.0 | 6.3 / 1.5 | 345 / 1,881 |
| cd1edc9 | disk | `larkfield@0.95` | 60 | **late**: stream, table | 948 / 5,491 / 7,659 | 15.8 | 61,055 | 10.5 / 8.5 / 1.6 | 6.5 / 1.7 | 345 / 1,864 |
| cd1edc9 | memory | `larkfield@0.95` | 60 | **late**: stream | 626 / 1,756 / 2,207 | 11.5 | 64,332 | 11.0 / 7.9 / 1.9 | 6.7 / 1.5 | 370 / 2,070 |

In these seven, with the store on the disk, all acknowledgements [stopped for seconds at a time](one-machine-stalls.md):

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 45d3d01 | disk | `larkfield@0.7` | 60 | **late**: stream, table | 389 / 10,343 / 13,247 | 28.2 | 50,208 | 9.2 / 7.0 / 1.6 | 5.4 / 1.5 | 270 / 1,562 |
| 45d3d01 | disk | `flush-200ms@0.7` | 60 | **late**: stream, table | 411 / 7,999 / 10,831 | 16.9 | 53,690 | 9.1 / 7.2 / 1.5 | 5.5 / 1.4 | 256 / 1,078 |
| 45d3d01 | disk | `larkfield@0.85` | 60 | **late**: stream, table | 4,927 / 36,095 / 41,151 | 41.3 | 47,583 | 7.8 / 6.8 / 1.3 | 4.7 / 1.4 | 249 / 1,365 |
| 45d3d01 | disk | `flush-200ms@0.85` | 60 | **late**: stream, table | 643 / 22,511 / 26,495 | 29.9 | 53,275 | 9.1 / 7.9 / 1.4 | 5.6 / 1.4 | 239 / 1,015 |
| 45d3d01 | disk | `larkfield@1.0` | 60 | **late**: stream, table | 702 / 23,967 / 29,135 | 28.8 | 53,669 | 10.2 / 7.7 / 1.6 | 5.6 / 1.4 | 301 / 1,532 |
| 45d3d01 | disk | `flush-200ms@1.0` | 60 | **late**: stream, table | 844 / 19,023 / 23,231 | 41.1 | 57,375 | 9.6 / 7.7 / 1.3 | 5.9 / 1.4 | 254 / 915 |
| ab2de5e | disk | `larkfield@0.7` | 75 | **late**: stream, table | 330 / 15,887 / 19,695 | 25.4 | 51,163 | 9.0 / 6.8 / 1.8 | 5.0 / 1.3 | 288 / 1,577 |

## Other workloads

One run each, at the highest scale tried.

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 53ab37d | disk | `crowd@0.25` | 40 | yes | 325 / 669 / 1,056 | 9.2 | 23,653 | 10.0 / 3.9 / 1.3 | 8.8 / 0.8 | 138 / 445 |
| 53ab37d | disk | `many-tables@0.25` | 40 | yes | 297 / 533 / 682 | 12.6 | 22,967 | 4.5 / 7.2 / 1.8 | 3.8 / 1.6 | 745 / 1,089 |
| c8ac120 | disk | `many-tables@0.25` | 40 | yes | 296 / 533 / 671 | 12.7 | 27,818 | 4.3 / 5.2 / 1.7 | 3.5 / 1.5 | 708 / 1,037 |
| ab2de5e | memory | `spray@0.25` | 40 | yes | 306 / 565 / 703 | 7.3 | 39,430 | 5.5 / 2.5 / 1.0 | 2.2 / 0.5 | 146 / 462 |

## Requests follow brokers, not partitions

`bench/requests` at 1efe45c: 60,000 events/s from 30 producers for 40 s, with every partition active and every promise kept. One run each.

| Brokers | Compactors | Partitions | Segments/s | Lane transactions/s | All PUTs/s | All transactions/s | p99 ms | Table lag s | Closest commits of a table, s |
|---|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 1,000 | 10.3 | 12.4 | 73 | 31 | 510 | 7.2 | 3.10 |
| 2 | 2 | 20,000 | 11.0 | 49.8 | 95 | 91 | 587 | 6.9 | 3.10 |
| 8 | 8 | 1,000 | 40.2 | 43.7 | 100 | 62 | 489 | 7.0 | 3.08 |
| 8 | 8 | 20,000 | 40.3 | 80.2 | 126 | 123 | 496 | 6.8 | 3.08 |

A broker writes five segments a second, whatever the partitions. It commits each with one transaction, until it has more than 108 lanes
(2,160 partitions): etcd allows 128 operations in a transaction, so it then needs one more for each 108. The other PUTs and transactions
are the tables'. An earlier attempt, while other work had the machine at a load of 125 to 250, was late in three of these four rows.

## Trade-offs

One run each, so differences under a tenth mean little. The default flushes after 100 to 200 ms, compresses, and relays.

| Commit | Store | Case | Seconds | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 53ab37d | disk | `larkfield@0.25` | 40 | yes | 287 / 522 / 649 | 10.3 | 40,464 | 4.1 / 3.3 / 1.2 | 3.7 / 0.7 | 131 / 460 |
| 53ab37d | disk | `plain-segments@0.25` | 40 | yes | 316 / 567 / 686 | 7.5 | 39,650 | 3.8 / 3.6 / 1.3 | 3.8 / 0.9 | 137 / 451 |
| 53ab37d | disk | `flush-50ms@0.25` | 40 | yes | 193 / 409 / 529 | 7.5 | 27,723 | 6.1 / 4.5 / 2.1 | 4.8 / 1.2 | 250 / 1,342 |
| 53ab37d | disk | `flush-200ms@0.25` | 40 | yes | 298 / 542 / 650 | 7.4 | 37,018 | 4.4 / 3.7 / 1.3 | 4.0 / 0.8 | 128 / 417 |
| ab2de5e | memory | `spray@0.25` | 40 | yes | 306 / 565 / 703 | 7.3 | 39,430 | 5.5 / 2.5 / 1.0 | 2.2 / 0.5 | 146 / 462 |
| ab2de5e | memory | `racing-spray@0.25` | 40 | **late**: stream | 899 / 2,307 / 2,953 | 8.5 | 17,243 | 13.1 / 3.2 / 4.1 | 2.5 / 1.7 | 357 / 5,980 |

- **The flush.** 50 ms (`--min-flush-after 50ms --flush-after 50ms`) takes 110 ms off the p99, for 46% more CPU, twice the PUTs
  and three times the GETs.
- **The codec.** Uncompressed segments save the brokers what they cost the compactors and the store.
- **[Relaying or racing](contended-lanes.md).** When clients send any partition to any broker, racing for the lanes
  (`--no-relay`) has four times the p99 of relaying, for 2.3 times the CPU and 13 times the GETs.
- The other two are in the journal: [where producers' progress is kept](producer-progress.md) and
  [the tail of `live`](union-reads.md).

## Apache Kafka

[benchmarks-kafka.md](runs-kafka.md) compares Tarn with Kafka and the Iceberg sink, on the same JSON topics at 150,000 events/s.
These are the medians of three runs each.

| System | Events a core-second | p99, ms | Table lag, s | Stored bytes an event | Replay, events/s |
|---|---|---|---|---|---|
| Tarn | 67,111 | 432 | 8.5 | 125, and 171 until they are swept | 114,000 |
| Kafka, tuned for CPU | 23,109 | 690 | 14.3 | 78 in the table, 2,080 in replicas | 4,393,000 |
| Kafka, tuned for latency (one run) | 12,333 | 68 | 13.4 | 77 and 2,101 | 3,393,000 |

## Earlier runs

[one-machine-earlier.csv](../bench/results/one-machine-earlier.csv) has an earlier comparison with the baseline (c8ac120, two minutes, the store
on the disk), in which two of the baseline's three runs were late. The baseline's highest rate is in [baseline.md](baseline.md), and six runs
that compare page sizes and runtime settings are in [table-side-cpu.md](table-side-cpu.md). Six with 50 small brokers are in
[hosts-or-code.md](hosts-or-code.md), and six with union reads of large tables in [large-tails.md](large-tails.md).

## One machine, against 0abc5be

The target was 1.3 times the rate that 0abc5be sustains on one machine. **It is missed, and an event costs more than it did.** At 900,000 events/s both keep every
promise, but 6f2654f does 38,685 events a core-second against 46,248, or **0.84 times**, by the medians. The cost is in the compactors: 10.6 cores against 7.7, where
brokers fell from 9.2 to 8.6. Its p99 is 521 ms against 564, and the ranges overlap. In one run its table lag was 14.7 s, of the 15 that are promised.
These runs are of later code than those of e1d4f4b above. None lasted ten minutes, and no scale between 0.6 and 0.8 was tried.

The newer commit's generator and store serve both, and `PROGRAM` is the `tarn` to measure. The runs were made alternately, in this order.

```
STORE_IN=/dev/shm bench/run --servers PROGRAM --no-sql --brokers 8 --compactors 4 --grace 10s -- --scale 0.6 --duration 75s --retention 30s
```

| Commit | Promises kept | p50 / p99 / p99.9, ms | Lag, s | Events a core-second | Cores: brokers / compactors / catalog | Generator / store | PUTs / GETs a second | Replay, events/s |
|---|---|---|---|---|---|---|---|---|
| 0abc5be | yes | 293 / 598 / 757 | 11.3 | 46,143 | 9.1 / 7.9 / 2.0 | 5.4 / 1.2 | 286 / 1,552 | 392,000 |
| 6f2654f | yes | 260 / 521 / 650 | 9.4 | 38,763 | 8.6 / 10.6 / 2.2 | 4.2 / 1.3 | 409 / 1,121 | 291,000 |
| 0abc5be | yes | 271 / 564 / 702 | 10.5 | 46,248 | 9.2 / 7.7 / 2.0 | 5.4 / 1.2 | 292 / 1,586 | 380,000 |
| 6f2654f | yes | 263 / 500 / 636 | 12.1 | 38,562 | 8.3 / 11.4 / 2.1 | 4.2 / 1.4 | 417 / 1,148 | 279,000 |
| 0abc5be | yes | 258 / 508 / 650 | 10.7 | 46,310 | 9.3 / 7.6 / 2.0 | 5.3 / 1.2 | 294 / 1,550 | 386,000 |
| 6f2654f | yes | 277 / 533 / 656 | 14.7 | 38,685 | 8.8 / 9.9 / 2.2 | 4.3 / 1.3 | 400 / 1,109 | 280,000 |

**Higher rates overload both.** These are one run each, of 45 s. At scales 1.1 and 1.4, 5cd5817 and 0abc5be both collapsed as well.

| Commit | Scale | Promises kept | p99, ms | Lag, s | Events a core-second |
|---|---|---|---|---|---|
| 0abc5be | 0.8 | **late**: stream, table | 21,951 | 42.9 | 45,361 |
| 5cd5817 | 0.8 | **late**: stream, table | 2,161 | 33.8 | 42,623 |
| 6990ad1 | 1.4 | **late**: stream, table | 48% of events were never acknowledged | 65.6 | 19,566 |

**One finding is not lateness.** At scale 1.4, with a retention of 20 s and 115 s from start to end, 5cd5817's run also reported three `dense`
violations for the stock consumer: it did not get every offset in order. That is what happens when retention overtakes it, since franz-go then skips ahead without an error.
A later run [was made to overtake it](bugs/gaps-in-a-collapsed-run.md), and had one such violation for each "out of range", and no other.
We also fetched at the very start of partitions while they expired, at a light load: 2,837 answers had no gap, and 745 were
"out of range".

## Level 4 against level 3, at 750,000 events/s

`ed0a052` and `94483c0`, alternately on a fresh machine of 32 cores, with the command of the manual's first row. Each run drew its own seed, and each commit ran its own load.
"Stolen" is the time that the machine's CPUs waited for its host, in a run of about 80 s.

| run | commit | violations | acked/s | refused | ack p50 / p99 ms | consume p50 / p99 ms | table lag max s | events/core-s | records/batch | puts/s | stolen s | broker cores | seed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | ed0a052 | 2: stream-timely, table-timely | 747,859 | 0 | 1,608 / 5,383 | 506 / 3,567 | 20.5 | 32,787 | 1.373 | 397.0 | 23.7 | 9.45 | 823916719 |
| 2 | 94483c0 | 1: stream-timely | 750,000 | 0 | 962 / 1,956 | 347 / 1,139 | 12.4 | 34,152 | 1.213 | 393.5 | 1.7 | 8.10 | 676440334 |
| 3 | ed0a052 | 0 | 750,000 | 0 | 817 / 2,023 | 316 / 907 | 10.3 | 35,402 | 1.187 | 409.8 | 1.2 | 7.47 | 445381105 |
| 4 | 94483c0 | 2: stream-timely, table-timely | 733,728 | 0 | 1,803 / 4,415 | 500 / 2,431 | 21.4 | 33,505 | 1.372 | 398.4 | 76.3 | 8.15 | 567796572 |
| 5 | ed0a052 | 1: stream-timely | 736,873 | 0 | 966 / 2,477 | 341 / 1,268 | 11.3 | 34,186 | 1.219 | 401.9 | 21.4 | 7.76 | 884619292 |
| 6 | 94483c0 | 1: stream-timely | 749,044 | 0 | 909 / 2,010 | 343 / 1,054 | 13.0 | 33,923 | 1.206 | 403.6 | 3.3 | 8.16 | 312417830 |
| median | ed0a052 | 1 of 3 runs clean | 747,859 | 0 | 966 / 2,477 | 341 / 1,268 | 11.3 | 34,186 | 1.219 | 401.9 | 21.4 | 7.76 | |
| median | 94483c0 | 0 of 3 runs clean | 749,044 | 0 | 962 / 2,010 | 347 / 1,139 | 13.0 | 33,923 | 1.213 | 398.4 | 3.3 | 8.15 | |

No gain is shown. The new code was late in all three runs, and the old in two. In the runs with little stolen time its brokers took 8 to 9% more CPU, and its p99 was 150 to 230 ms longer.
The old code has only one such run, so that is a hint of a regression, and its cause was not looked for.
