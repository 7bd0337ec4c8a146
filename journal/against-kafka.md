# Giving Kafka its best

**Status:** stands.

## The problem

Our first comparison had Kafka's brokers at 9,000 events a core-second, 10 s late, with no connector. It was cold and saturated, and
said nothing. We wanted the figure that a team who knew Kafka would get, within Tarn's own promise of a second.

## What was tried

At 150,000 events/s on a quiet machine, with 40 s of warm-up and 15 s measured. One run each. The host held the cores back for 1 to 13%
of the time. "Followers wait" is `replica.fetch.wait.max.ms`, with a `replica.fetch.min.bytes` that is never reached.

| Partitions | Followers wait, ms | Fetchers | I/O threads | Events/s | p99 ms | Cores: brokers / Connect | Events a core-second |
|---|---|---|---|---|---|---|---|
| 2,000 | no | 1 | 4 | not finished after 170 s | | | |
| 2,000 | 50 | 16 | 4 | 107,000 | 15,271 | 12.9 / 4.2 | 6,296 |
| 2,000 | 120 | 16 | 8 | 137,000 | 12,223 | 17.4 / 4.4 | 6,283 |
| 48 | no | 1 | 4 | 150,000 | 68 | 7.4 / 4.8 | 12,333 |
| **48** | **100** | **2** | **4** | **149,000** | **741** | **2.4 / 4.8** | **20,751** |

Two things matter. Few partitions make batches larger. Followers that wait make them larger again, since Kafka serves a connection one
request at a time, and they cut the brokers' CPU to a third. A longer wait would break the second: latency is about six waits.

Connect was tried at 25,000 events/s on a busy machine, so only large effects would show.

| Change | Connect's cores | Table bytes an event |
|---|---|---|
| None: parallel collector, zstd, dictionaries | 0.91 | 84 |
| Snappy, and no dictionaries | 0.90 | 160 |
| G1, in a run whose followers did not wait | 1.40, and behind | 82 |

A profile shows nothing that a setting removes: 22% parses JSON into maps, 27% turns the maps into rows, and 30% writes Parquet.

## The choice

We report Kafka's cheapest setting as the comparison, and its fastest beside it. The [result](runs-kafka.md) is 2.9 times
where we had hoped for three. On Larkfield's own shape it is ten, but that would be choosing the ground.

## Wrong guesses, and what is left

- We expected the brokers to be Kafka's cost. At their best they are a third of it, and within a factor of 1.6 of Tarn's.
- The sink 1.12.0 does not start in Connect 4.4.0, which moved `AppInfoParser`.
- The last events of a run did not reach the table in 30 s. An idle task hears of a commit only when its poll ends, which
  `offset.flush.interval.ms` bounds at a minute. It is now a second.
- Not tried: producers that compress, which would shrink the replicas; Avro; a newer JDK; higher rates.
