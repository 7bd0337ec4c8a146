# A producer at its ceiling is named, and its settings are shipped

**Status:** stands.

**The problem.** A stock producer has a few small batches in flight, so the store's 100 ms set its rate. Default Debezium wrote 28 rows a second where Kafka took 3,000.
Its events queue in the client, so every figure of the cluster's looked healthy. The migration guide's advice lacked `batch.size`, and no test ran it.

## Naming it

The signs, and why none will do alone, are those of [the earlier work](set-aside/stalled-producers.md#naming-the-ceiling). They were not tuned again. A connection that a quota throttled is now left out too.

| How the console hears | |
|---|---|
| At the end of each node's pulse, as that work had it | It changes a format in the catalog, and an older broker would drop the whole report. Not taken |
| **In the traffic report** | Chosen. Brokers already ask each other for it, it has the rule of who may see a client's id, and `tarn top` gets it for nothing |

A broker names 32 producers at most, in the report and in the metric. The setting is one of a fixed list.

## The files

`BenchmarkOnePartition` at `3fde611a`, three times. Nine clusters ran side by side on 32 cores, each on three with its client. These are MB/s of 600-byte events; Debezium's JSON makes them 3,300.
Each run used about 400 s of CPU, and waited for the host's for 384, 31 and 3 s on Tarn, and 539, 207 and 11 s on Kafka. So only the third runs compare fairly.

| | `standard`, defaults | The file | Batches of 4 MB | Kafka, defaults | Kafka, the file |
|---|---|---|---|---|---|
| Java | 0.38, 0.39, 0.39 | 11.0, 14.6, 14.9 | | 3.5, 13.9, 19.0 | 16.3, 24.9, 54.6 |
| Connect | 0.13, 0.14, 0.14 | 12.1, 13.6, 14.9 | | 4.7, 12.7, 12.3 | 19.5, 21.8, 48.2 |
| Debezium | 0.12, 0.12, 0.12 | **8.0**, 10.3, 10.9 | | 12.5, 15.4, 15.4 | 17.7, 36.5, 47.0 |
| MirrorMaker, uncompressed | 0.14, 0.15, 0.15 | 14.4, 20.5, 20.6 | | 13.8, 16.3, 17.0 | 20.2, 38.8, 54.7 |
| Streams | 0.44, 0.52, 0.52 | 12.2, 14.3, 14.7 | | 4.2, 14.3, 17.3 | 19.9, 33.4, 53.9 |
| Flink | 0.39, 0.39, 0.39 | 12.5, 14.4, 15.5 | | 6.9, 17.3, 16.7 | 21.0, 27.6, 67.3 |
| kafka-go | | **6.0, 8.5, 9.0** | 21.5, 33.1, 32.1 | | 18.1, 47.3, 88.4 |
| KafkaJS | | **4.1, 6.7, 6.4** | 6.3, 12.8, 12.5 | | 7.8, 12.7, 21.9 |
| kafka-python, with `crc32c` | | **6.0, 8.5, 8.4** | 6.6, 14.3, 14.6 | | 4.8, 6.1, 12.8 |

The aim was 10 MB/s. **The last three miss it on a default topic.** They have one batch of a partition in flight, and a topic takes a batch of 1 MiB, so a round trip of 110 ms allows 9.5 MB/s.
The files keep to that size, since a larger batch would be refused. Each says which constant to raise with `max.message.bytes`.

**What large batches cost.** Java sets a whole batch aside for each partition, so [a producer of many partitions can crawl](bugs/documented-java-settings-crawl.md). The files have room for 268 batches, and Java's for 1,073, which was raised from 268 after these runs.
Connect's and Streams' have less, since a process has many producers. No file was timed on many partitions.

On log buckets and their defaults, Java wrote 2.3, 3.8 and 4.1 MB/s, and Debezium 172, 285 and 290 rows a second.

## Flushing sooner

Default Java could have 1,300 events/s from `standard`, and has 650: its five batches are flushed five times a second. `c5cbb843` shortened only the waits on log buckets.

**A wrong guess** was that its socket, which is read only just before a flush, was the cause. Reading a named producer at once (`3fde611a`) gave 637, 652 and 653 events/s, against 589, 651 and 654. That change is not on main.

## Six clients on their defaults

`bench/clients/run` at `8241c0e6`, once. Six clusters ran side by side, each on five cores with its client, with files in memory. Each cell is `standard` / `fast` / Kafka, which has three brokers and three replicas. kafka-go asks for acknowledgements.

**This run is unfair to Kafka.** Its young JVMs used 1,795 s of CPU, where Tarn used 646 and 942, and waited 282 s for the host's, where Tarn waited 1 and 84. Its producers' rates and its p99s show that, and librdkafka's 1,197 and 4 s are unexplained.
An earlier trial, with half a minute of warming, had 35,000 events/s from Java to one partition, and p99s of 8 to 118 ms. So no ratio is published yet, and nor is either bill.

| | java | librdkafka | franz-go | sarama | kafkajs | kafka-go |
|---|---|---|---|---|---|---|
| Produce to 1 partition, events/s | 1,336 / 17k / 8,802 | 302k / 300k / 229k | 89k / 351k / 306k | 30k / 153k / 231k | 48k / 47k / 17k | 970 / 7,976 / 14k |
| To 12 | 22k / 114k / 49k | 332k / 274k / 104k | 177k / 374k / 291k | 155k / 252k / 104k | 42k / 41k / 10k | 10k / 52k / 48k |
| To 200 | 186k / 412k / 90k | 193k / 130k / 1,197 | 213k / 402k / 192k | 173k / 144k / 74k | 30k / 21k / 6,534 | 109k / 114k / 51k |
| p99 at 1,000/s, ms | 302 / 39 / 128 | 227 / 35 / 4,042 | 306 / 39 / 74 | 340 / 58 / 177 | 2,633 / 335 / 430 | behind / behind / behind |
| At 5,000/s | 283 / 38 / 66 | 220 / 39 / 4,062 | 355 / 36 / 86 | 261 / 45 / 65 | 2,480 / 371 / 344 | behind / behind / behind |
| A new group's first event, ms | 2,300 / 2,407 / 3,940 | 1,491 / 1,593 / 3,188 | 1,476 / 1,295 / 3,048 | 1,683 / 1,556 / 3,296 | 1,526 / 1,434 / 3,197 | 1,726 / 1,541 / 3,099 |
| Replay, events/s | 783k / 690k / 797k | 788k / 509k / 341k | 1,051k / 714k / 2,334k | 1,333k / 861k / 1,804k | 23k / 88k / 145k | 9 / 88 / 348 |
| With a commit after each poll | 4,054 / 34k / 155k | 4,384 / 40k / 129k | 406k / 1,246k / 1,994k | 17k / 52k / 168k | 22k / 88k / 140k | 4,391 / 40k / 199k |
| After each event | 9 / 77 / 461 | 9 / 86 / 593 | 10 / 82 / 376 | 35 / 134 / 494 | 9 / 75 / 513 | 9 / 81 / 909 |

The worst gaps on `standard` are still a commit for each event, and one partition from Java or kafka-go. Log buckets narrow each eight to twelve times, but for Sarama's commits.
