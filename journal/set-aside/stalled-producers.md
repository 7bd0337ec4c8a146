# A stalled producer's flush comes early, on borrowed time, and its ceiling is named

**Status:** [set aside](../work-set-aside.md). Naming the ceiling came back in [limited-producers](../limited-producers.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`, but for [the naming of ceilings](../limited-producers.md).

**The problem.** A stock producer has a few small batches in flight, so the time to acknowledge sets its rate. Its events then queue in the client, and the cluster looks healthy.

## Seven clients on their defaults

`bench/producers/run --warm 3 --seconds 6` at `8a7b0f77`, with keyed events of 600 bytes. Tarn has three brokers on `standard`, and Kafka 4.4 one broker in memory. Each figure is one run.
Cluster and client shared three cores with other work, so the rates above 30,000, and most of those on 2,000 partitions, show the CPU that was left. `bench/results/producers.csv` has every row.

| Tarn (Kafka) | p99 in ms at 5,000 events/s: 1 partition | 12 | 2,000 | Events/s flat out: 1 | 12 | 2,000 |
|---|---|---|---|---|---|---|
| java | behind (1,037) | 335 (44) | 305 (160) | 628 (83,400) | 10,000 (269,000) | 12,100 (43,100) |
| librdkafka | 221 (68) | 239 (77) | 357 (341) | 108,000 (333,000) | 53,400 (157,000) | 25,900 (94,600) |
| librdkafka-idempotent | 258 (155) | 436 (42) | 377 (2,023) | 14,300 (197,000) | 54,700 (189,000) | 46,200 (78,000) |
| librdkafka-2.6-idempotent | 268 (138) | 689 (17) | behind (506) | 14,900 (186,000) | 43,000 (188,000) | 5,180 (85,200) |
| franz-go | 402 (38) | 345 (25) | 305 (22) | 62,200 (1,220,000) | 195,000 (864,000) | 152,000 (150,000) |
| sarama | 270 (22) | 279 (22) | 402 (112) | 13,900 (197,000) | 65,700 (96,900) | 90,100 (40,000) |
| kafka-go | behind (34) | 516 (271) | 1,272 (1,091) | 916 (85,000) | 10,700 (352,000) | 82,900 (308,000) |
| kafkajs | 560 (29) | 413 (22) | 1,339 (25) | 10,200 (58,200) | 7,500 (53,200) | 2,750 (13,000) |
| kafka-python | behind (655) | behind (63) | behind (behind) | 207 (1,870) | 1,720 (4,810) | 663 (2,230) |

The worst gap was Java on one partition. Its roofline is 5 batches of 26 events in each round trip, which takes 95 ms with a twinned PUT: **1,370 events/s**. It had under half of that.
Its few batches earned a trickle's allowance, its socket was read only at each flush, and so it got a flush every 200 ms. The next worst was [an old librdkafka](../librdkafka-connections.md).

## Flushing for a stalled producer

| Option | |
|---|---|
| A shorter timer | The bill doubles for everybody. A PUT ends at a random point of the period, so a third of each round trip is still waiting. Not built |
| Flush when a request comes within 10 ms of an answer, on an idle broker | This is what we had. It fails beside any other traffic, cuts a window in two, and takes a tenth of all requests for waiting ones |
| Flush whenever a window is full | Among 600 producers one always is, so every writer would flush at its floor. Not built |
| **That, on time borrowed from the next flushes** | Chosen. The debt is at most one period, so the mean rate is the allowance's |

The connection says which request fills its window. Such requests set the time only if they have a twentieth of the writer's bytes, since uneven flushes make all others wait longer.
The flush waits a fifth of a PUT for the other producers of the same answers, so they stay together.

**The bill.** Stalls raise the cluster's allowance, up to its 40 PUTs a second. With 600 or 50,000 stalled producers the debt is always full, and flushes come as on the timer:
in `TestACrowdOfStalledProducersIsHeldToTheAllowance` one of 200 writers makes five a second. The one exception is a writer with nothing under way, which flushes at once.
That is one flush in a PUT's time, so 200 such writers would make 2,000 PUTs a second, and not 1,000. It was so before.

`dca74fee` and `4a9bb8f5` took turns three times on an idle machine of 32 cores, with nine clusters side by side. The first four rows show this change alone, and the others [that of the aliases](../librdkafka-connections.md) with it.

| | Before | After |
|---|---|---|
| Java, one partition, events/s | 647, 651, 628 | **1,322, 1,276, 1,238** |
| kafka-go, likewise | 916, 897, 966 | 1,050, 1,065, 1,065 |
| kafka-python, likewise | 207, 214, 203 | 214, 210, 222 |
| Java, 5,000 events/s over 12 partitions, p99 in ms | 298, 343, 272 | 270, 252, 277 |
| Idempotent librdkafka, likewise over 200 | 538, 569, 552 | 547, 581, 523 |
| Over 2,000 | 1,386, 1,555, 2,324 | **345, 364, 360** |
| Its longest wait, with the first 3 s that the p99 leaves out | 4,665, 4,838, 4,408 | 2,021, 1,123, 1,880 |
| librdkafka 2.6 over 200 | behind | **882, 803, 945** |
| Over 2,000 | behind | **411, 386, 372** |

Java is within 7% of its roofline. Those with one request in flight were flushed at once already, and gain 3 to 16%.
On log buckets, the same Java producer wrote 8,418, 8,874 and 8,694 events/s in 64 flushes a second, whose PUTs cost about $560 a month. Debezium's snapshot had 253 rows/s, in one run.

## Following the store

Every wait is now a share of the median PUT: a whole one between flushes, half as the least, a twentieth for a burst. The floors are 15 and 10 ms, for the catalog's sake.
The estimate moves by 3% for each PUT, which would take 80 of them to find a fast store. The first steps are now larger, and it takes ten.

## Naming the ceiling

| Sign | Why not alone |
|---|---|
| The window is full most of the time | A healthy Sarama at 500 events/s waits for 98 to 100% of the time, and KafkaJS for 90 to 98%. Their batches grow |
| Events are old when they arrive | MirrorMaker and Flink keep their sources' timestamps. Sarama, kafka-go and KafkaJS stamp as they send |
| Batches are all of one size | So they are at any steady rate |

So `habit` asks for two or three of them, by library, over 5 s. At 500 events/s on 1 and 200 partitions, its first version named none of six clients but the one that fell behind. Flat out on one partition it names all seven, each with the right setting.

**Wrong guesses.** We counted a wait only if the window was refilled promptly, which missed kafka-python and KafkaJS when they were short of CPU too.
And we took a franz-go with under four requests in flight for one whose buffer is full. With `MaxBufferedRecords` at 2,000 it had three or five, and waited for 15 to 53% of the time. That rule is gone, and **a full buffer is still silent**.

## Settings for Java's programs

`BenchmarkOnePartition` in `test/estate` takes the settings from the manual, and checks every event. These are MB/s to one partition, one run each on three busy cores, which bound the last two columns.

| | Defaults | The manual's | Kafka, defaults |
|---|---|---|---|
| Connect | 0.16 | 14.8 | 16.2 |
| Debezium's snapshot | 0.13, or 40 rows/s | 8.7 | 8.4 |
| MirrorMaker | 0.15 | 11.9 | 9.7 |
| Streams | 0.75 | 14.1 | 12.2 |
| Flink | 0.73 | 12.2 | 16.5 |

With the manual's settings, kafka-go writes 16,400 events/s to a partition, which is 10 MB/s: one batch of 1 MiB in each round trip.
**kafka-python misses that.** With idempotence it has one batch of a partition in flight, and prepares the next only after the answer. It wrote 3,500 to 4,200 events/s, and 5,200 to 6,500 to Kafka.
Most of that time is its checksum in Python. With the package `crc32c` it wrote 12,700 of the 15,000 offered, which is 7.6 MB/s, and 9,200 flat out. Kafka took 29,800.
