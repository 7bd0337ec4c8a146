# Against Kafka with the Iceberg sink

**Status:** a record of runs.

> This page stood in the manual until that was [rewritten](the-manual.md). "Now" and "the present code" mean `ed0a052` or earlier.

The usual way to a stream and a table is Apache Kafka, Kafka Connect and the Iceberg sink. On the traffic and settings that suit
those best, Tarn carries **2.9 times** the events for each CPU second (medians; 2.8 to 3.4 in the three pairs). The target was three,
so it is **just missed**. With Larkfield's thinly spread partitions Tarn carries ten times as many, in one pair of runs.

**Kafka wins** on latency when it is tuned for that (p99 68 ms against 430), on replay (4M events/s against 115,000, or about 940,000 with a spare broker), and on the size
of the table alone (78 bytes an event against 125).

## Few partitions: Kafka's best case

150,000 events/s from 60 producers to 48 partitions. Tarn is `c4e76cd`. The runs are in their order.

| System | Events a core-second | Cores: brokers / Connect or compactors / catalog | p50 / p99 / worst p99, ms | Table lag, s | Bytes an event: table + the rest | Records a batch | Replay, events/s |
|---|---|---|---|---|---|---|---|
| Kafka | 22,357 | 2.08 / 4.63 | 612 / 692 / 704 | 14.4 | 77 + 2,080 | 10.2 | 3,567,000 |
| Tarn | 67,111 | 0.99 / 0.91 / 0.34 | 269 / 423 / 532 | 9.0 | 125 + 166 | 5.4 | 113,000 |
| Kafka | 23,109 | 2.06 / 4.43 | 612 / 690 / 704 | 13.9 | 78 + 2,084 | 10.3 | 4,393,000 |
| Tarn | 64,506 | 1.01 / 0.98 / 0.34 | 259 / 432 / 698 | 8.5 | 124 + 212 | 5.4 | 121,000 |
| Kafka | 23,437 | 2.03 / 4.37 | 610 / 690 / 699 | 14.3 | 78 + 2,079 | 10.2 | 4,477,000 |
| Tarn | 79,014 | 0.83 / 0.80 / 0.27 | 256 / 438 / 540 | 6.6 | 125 + 171 | 5.3 | 114,000 |
| Kafka, tuned for latency¹ | 12,333 | 7.40 / 4.77 | **37 / 68 / 72** | 13.4 | 77 + 2,101 | 4.9 | 3,393,000 |

¹ Followers fetch at once, as they do by default. One earlier run, measured for 15 s, while the host held the cores back 13% of the time.

By role, in the median runs: Kafka's brokers carry 73,000 events a core-second and Connect 34,000. Tarn's brokers and catalog carry
113,000 and its compactors 165,000. Most of the difference is in making the table.

## Larkfield's shape

Each partition gets 75 events/s, so a batch holds about one record. 60,000 events/s from 24 producers to 800 partitions. One run each.

| System | Events a core-second | Cores: brokers / Connect or compactors / catalog | p50 / p99 / worst p99, ms | Table lag, s | Bytes an event: table + the rest | Records a batch | Replay, events/s |
|---|---|---|---|---|---|---|---|
| Kafka | 5,487 | 8.76 / 2.17 | 593 / 685 / 701 | 15.1 | 81 + 2,194 | 1.4 | 3,570,000 |
| Tarn | 54,802 | 0.57 / 0.25 / 0.28 | 260 / 425 / 663 | 7.9 | 127 + 128 | 1.2 | 150,000 |

At 150,000 events/s over 2,000 partitions, no Kafka setting that we tried kept up: the best took 137,000 on 22 cores, 11 s late. Tarn
took it on 3.1 cores. A team that runs Kafka would use fewer partitions, which is why the first table is the one that counts.

## Method

```
bench/kafka/all          # part of make bench; about 20 minutes, 32 cores and 64 GiB
bench/kafka/run --rate 30000 --partitions 48 --set broker:num.io.threads=8 kafka tarn
```

- **Kafka** is 4.4.0: three nodes that are also the controllers, three replicas, two in sync, on OpenJDK 17. Its logs are in memory
  and never synced, so no disk holds it back. `TUNING` in [systems.py](../bench/kafka/systems.py) has every setting, and
  [the journal](against-kafka.md) has the others that were tried.
- **The sink** is Iceberg 1.12.0 in one Connect 4.3.2 worker, because it does not load in 4.4. It has eight tasks a topic, commits every
  10 s to a JDBC catalog on SQLite, and writes zstd Parquet to the same stand-in store (`standard`) as Tarn.
- **Tarn** had three brokers (`--tarn-brokers 3`; the default is now four, so that one is spare), two compactors, three catalog members and its default settings. Its table includes merging; the sink's does not.
- **The traffic** is `tarn load --workload json-only`: Larkfield's two big JSON topics, which need no schema registry, with its producers,
  its two consumer groups, and its replay, which begins with the measurement. Producers do not compress.
- **Each run** has a fresh cluster on an otherwise idle 32-core AMD EPYC virtual machine, warms it for 30 s, and measures 30 s. CPU is
  that of the processes, from `/proc`, and leaves out the generator and the store (0.04 cores for Kafka, 0.2 for Tarn).
  p50 and p99 are send to consume in the median second, and the worst p99 is that of the worst second. Lag is the worst.
- **"The rest"** is Kafka's three replicas, which last as long as retention. For Tarn it is segments and replaced files that wait to be swept.
- [kafka.csv](../bench/results/kafka.csv) has every column.

## The two tables are not the same

After each run, the sink's snapshots must have values in every column, and their rows are counted. Each lacked about one event in 2,000: those
whose JSON is cut short, which it skips. As many have a word where `seq` should be a number, so that column is a string there.

The sink's rows have the value's fields, the partition, the offset and the timestamp. Tarn's also have the key, the headers and all that
gives back the same bytes, and keep the values that do not fit. That is why they are larger, and why Tarn needs no other copy.

Kafka replays from memory as fast as the reader takes it. Tarn renders events from Parquet, and paces that to protect producers
(`--replay-mib`). A spare broker needs no pace: with a fourth broker, `d838c92` replayed 938,000, 559,000 and 998,000 events/s
([the runs](replay-on-spares.md#the-result)).

The checker's only complaint about Kafka is that a Fetch sometimes has records above the high watermark in the same reply.
