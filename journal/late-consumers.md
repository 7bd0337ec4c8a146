# Why some consumers fell minutes behind on 200 brokers

**Status:** partly. Its first choice, advice alone, was followed by one large batch for a consumer that is behind, as its end tells.

## The problem

Ten minutes at the peak had a p99 of 589 ms at `18e663c`, and of 42 s at `3b839bd`. Writes were on time in both. In the second, the consumers of six of
the load's 32 processes fell behind, and two never recovered. Between the commits we had added [a pace for replay](pacing-replay.md), and rewritten how the load reads a reply.
A run at that size was too dear to repeat, so each suspect was tried at a smaller one. `--hot-rate` gives such a run the peak's busiest partition: 12,000 events/s, or about 8 MB/s.

## The suspects

**The pace.** In the late run's record, those two were losing ground within ten seconds of the start. A broker serves the last twenty from memory, unpaced, so the pace did not start it.
Nor does it keep a consumer behind. With a temporary patch we stopped both groups for 40 s on ten brokers, with the busiest partition at the peak's rate. They caught up from table files in under 30 s, and in 44 s with 50 ms
added to each fetch. The order is not fair, though: partitions take turns at a megabyte each, so the last ones were up to 59 s behind before theirs came.

**A slower broker, or slower consumers.** 15 brokers on three machines, 93,750 events/s, 50 to 80 s a run, each with its own commit's load. Send to consume, p99:

| Busiest partition, and added round trip | `18e663c` | `b3d0a02` |
|---|---|---|
| 12,000 events/s | 509 ms | 502 ms |
| 35,000 events/s | 563 ms | 835 ms |
| 12,000 events/s, 60 ms | **2.0 s** | **11.8 and 8.6 s** |
| The same, fetching up to 16 MiB of a partition | | 740 ms |

The newer code looked worse, but which other lanes share the busy connection differs from run to run. So we took that away, with one broker, 30,000 events/s, 60 ms and 30 s a run:

| Broker | Load | p99, s |
|---|---|---|
| `18e663c` | `18e663c` | 0.9, 3.2, 3.4 |
| `b5c1f98` | `18e663c` | 1.6, 3.2, 6.8 |
| `b5c1f98` | `b5c1f98` | 1.0, 0.9, 5.9 |

Runs of one kind differ more than the kinds do.

**The way to the consumer.** A Kafka consumer has one fetch in flight to a broker, and by default takes 1 MiB of a partition in it. The busiest partition therefore needs a fetch every 120 ms. With
60 ms added, the late connections spent half their time waiting for a reply to begin, and half receiving it: two round trips. Just past that edge a consumer loses ground for ever, while producers, with five requests
in flight, hardly notice. That is what the late run looked like, and an earlier run on such machines had shown round trips of 110 ms on its worst connections.

So we believe that it was those machines' network. **It is not proven**: the late run recorded nothing about its connections.

## Options

| Option | |
|---|---|
| Send a late consumer more than it asked for. The protocol lets the first batch of a reply exceed the limit, and Tarn joins batches itself | Not at first: somebody who sets a limit means it. [Built later](#one-large-batch), for the default alone |
| Compress replies to a late consumer | Not built. Some clients lack the codecs, so it stays a topic's choice (`compression.type`) |
| Give the load larger fetches by default | No. It should read as a stock consumer does |
| **Tell users to raise the limit, and have the load say where a late consumer's time goes** | Chosen ([clients](../docs/use/clients.md), `lab/load/effort.go`) |

## One large batch

Advice reaches few users, and on its defaults a consumer 60 ms away read 18,000 events/s of a partition, whatever the broker did.

| Option | |
|---|---|
| Compress, and apply the limit afterwards | Argued only. Three to four times, which is not enough, and KafkaJS and kafka-python lack the codecs unless more is installed |
| Ignore the limit when it is 1 MiB, and send 8 MiB of ordinary batches | 150,000 events/s in a trial with franz-go. But Kafka never sends such a reply, so no client has been tested with one |
| **Join the partition into one batch, and put it first in the reply** | Chosen (`api/kafka/fetch_catchup.go`). Kafka does that whenever a producer wrote a large batch, so every client takes it. It costs a copy |

Three guards keep the limits that clients rely on. The reply's own limit holds. A partition limit other than 1 MiB holds. And the size doubles only while the consumer comes back
for the next offset after 5 to 500 ms: a single request, a near consumer and a slow one, whose `max.poll.interval.ms` a large batch could break, get what they asked for.

The read path needed a change too. It loaded ahead only to the end of a plan, about 20,000 events, and then stood still for a GET. Now it walks on into the next plan.

`go run ./bench/late`: 800,000 events in table files, nothing cached, the `standard` store, 60 ms added by a proxy (so TCP's own window plays no part). One run on a shared machine, in events/s:

| franz-go | Java | librdkafka |
|---|---|---|
| 166,000 | 162,000 | 205,000 |

Again with [page groups](../docs/internals/formats/tablefile.md), also one run on a shared machine: 180,000, 176,000 and 177,000. That broker was idle. A busy one paces the consumer, or [sends it to a spare](replay-on-spares.md).

Only one partition of a reply can have such a batch. Two that are behind share it, since it goes to the one that is further behind.

## Wrong guesses

- We blamed the newest code first. The record that clears the pace had been on disk all along, in each process's own progress lines. We had read only the medians of its minutes.
- The fleet's events for each core-second had also fallen by a fifth, and `live` was twice as slow, which we took for more of the same. In the three pairs of the first table the newer code did 5 to 14% more, and `live` was no slower.
  Figures from two rentals of machines cannot be compared.
