# A producer at its ceiling is named, and its settings are shipped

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

**What large batches cost.** Java sets a whole batch aside for each partition, so [a producer of many partitions can crawl](bug-documented-java-settings-crawl.md). The files have room for 268 batches, and Java's for 1,073, which was raised from 268 after these runs.
Connect's and Streams' have less, since a process has many producers. No file was timed on many partitions.

On log buckets and their defaults, Java wrote 2.3, 3.8 and 4.1 MB/s, and Debezium 172, 285 and 290 rows a second.

## Flushing sooner

Default Java could have 1,300 events/s from `standard`, and has 650: its five batches are flushed five times a second. `c5cbb843` shortened only the waits on log buckets.

**A wrong guess** was that its socket, which is read only just before a flush, was the cause. Reading a named producer at once (`3fde611a`) gave 637, 652 and 653 events/s, against 589, 651 and 654. That change is not on main.
