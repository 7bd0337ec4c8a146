# Making librdkafka fast without turning idempotence off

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
