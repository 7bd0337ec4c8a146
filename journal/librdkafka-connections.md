# Making librdkafka fast without turning idempotence off

**Status:** stands.

## The problem

librdkafka puts one partition in a Produce request, and with idempotence keeps at most five requests in flight on a connection.
At a quarter of a second each, three brokers take some 60 requests a second from it. A producer keyed over 2,000 partitions then
visits each about every half minute. The first row below is that.

## Options

- **Turn idempotence off**, which is the usual advice. Not tried: it gives up "once, and in order".
- **Acknowledge sooner.** Not possible: the time is the store's.
- **Show the client more broker ids at the same addresses.** It opens a connection for each id, and a Tarn broker takes any
  partition. A lane still goes to one process, so the catalog sees no more conflicts. This changes only Metadata.

`bench/librdkafka.py`: confluent-kafka 2.16.1, default linger, 2,500 keyed events/s of 600 B, 2,000 partitions, three brokers, the
`standard` store. One run of 15 s a row, on 32 cores with a load average of about 40. Time is from when an event was due until
its acknowledgement.

| Connections to a broker | p50 s | p99 s | Client CPU s | Client MiB |
|---|---|---|---|---|
| 1 | 16.4 | 44% were unacknowledged 10 s after the end | 3.1 | 60 |
| 32 | 0.334 | 1.243 | 8.2 | 44 |
| **64** | **0.242** | **0.468** | 11.6 | 57 |
| 128 | 0.231 | 0.429 | 12.3 | 81 |
| 256 | 0.225 | 0.413 | 12.8 | 124 |

## The choice

The client asks, with `connections=N` in its id. Doing it for every librdkafka would give consumers and admin tools hundreds of threads
that they have no use for: a broker cannot tell what a client is for when it first asks for Metadata.

## What went wrong

kcat, on librdkafka 2.0.2, did not finish 2,000 events in 15 s with 16 ids a broker. Before 2.10 the library finds a broker by its
address, and changes its id for every alias in the list. So a broker reads the client's version in ApiVersions, and shows older ones
the plain list. 2.10 is where the library began to go by id alone; only 2.0.2 and 2.16.1 were run.

## Unasked

Few users read about `connections=`, and without it this producer's p99 was 41 s. With [fewer writers](few-writers.md) it would have had fewer connections still.

| Option | |
|---|---|
| Show aliases to every librdkafka that would have topics created, which only a producer does | No state. But a producer without idempotence needs none, and 600 producers of 8,000 partitions would open half a million connections. Not built |
| Remember a starved producer on its connection, or on its broker | The client may ask any broker for Metadata, and closes the connections that a reply does not list. Not built |
| **Remember it in the catalog, by user, host and client id** | Chosen (45d90d9) |

A connection starves if for 1.5 s its five requests are always in flight, over more than eight partitions. Its client then gets eight times the connections, down to
eight partitions on each. A grant counts partitions to a connection, and not connections to a broker, so the total stays the same when the writers change.

`bench/librdkafka.py` with no setting: three brokers, two of them writers. One run a row, on a machine with a load average of 30 to 110. Time is until the acknowledgement.

| Producer | p99 under 1 s from | Then p50 / p99, s | Longest before, s | Threads |
|---|---|---|---|---|
| 2,500 events/s, 2,000 partitions | the 5th second | 0.154 / 0.238 | 4.9 | 255 |
| The same over 100 topics of 10 partitions | the 10th second | 0.153 / 0.269 | 7.6 | 155 |
| 100 events/s, 2,000 partitions | before the 10th | 0.148 / 0.229 | not recorded | 21 |

**What went wrong.** One refused batch made the first producer ask for Metadata, but the second had not settled after 20 s. librdkafka asks only about the topic that was refused.
Refusing each partition once was no better, since the refusals queued behind batches that waited for the store. Now all are refused for 400 ms, which gets round every topic.
