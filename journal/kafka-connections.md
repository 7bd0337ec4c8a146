# Serving a Kafka connection

**Status:** partly. The two goroutines stand. [fair-sharing](fair-sharing.md) and [many-clients](many-clients.md) reworked the memory of a connection.

## The problem

Kafka reads a connection's next request only after answering the last. With replies that take 250 ms, five queued requests would
wait over a second. So Tarn must read ahead, and then it needs a bound on what it has read that no one client can use up.

## Two goroutines, and only Produce runs ahead

The reading goroutine starts each Produce. The writing one carries out everything else in order. A goroutine for each request would
gain nothing, because replies leave in order anyway, and it would let two offset commits of one client swap.

## Memory

One budget for all request bytes was the first idea. It was dropped on paper, for two reasons:

- A request holds its frame while it asks for room to decompress. When frames fill the budget, all wait for each other. So
  decompressed bytes have a budget of their own, whose holders wait for nothing but the store.
- Under overload, heartbeats and fetches would queue behind producers. So small requests other than Produce use a fixed window of
  their connection.

A client can hold memory by stalling in the middle of a frame, in either direction. A plain timeout is either too long to
protect the others or too short for a slow link. So the limit is strict (2 s, then 1 MiB/s) only while somebody is waiting for
memory. Announcing a size holds nothing until 32 KiB have come. A client with hundreds of connections can still delay producers by
seconds; stopping that takes quotas.

## By hand, or with kmsg

`go test -bench . ./internal/api/kafka`, three runs, on 32 cores with a load average of about 80, so read the ratios only.

| Work | By hand | Otherwise |
|---|---|---|
| Decode a Produce of 50 batches and encode its reply | 2.8–5.2 µs, no allocation | kmsg: 28–50 µs, 7 KB |
| Metadata for 20,000 partitions | 0.36–0.87 ms from the cache, socket included | 2.1–2.9 ms to encode, socket not included |

Over a socket, with checksums and record checks, a request of 50 one-record batches takes 50–65 µs and allocates nothing. So Produce
and Fetch are written by hand and checked against kmsg in every version. All other requests use kmsg.

## Errors that clients survive

- When a batch fails, those in flight behind it come back as out of order, or from an unknown producer if it was the first. Reading
  librdkafka's `rd_kafka_handle_idempotent_Produce_error` shows that it takes the second as fatal there, yet needs that code to recover
  once it really has been forgotten. On the first it starts a new epoch, in which a batch that had only timed out would be written twice.
  So both become "try again" behind a failure. The first version did that for 250 ms after any failure on the connection, which is
  wrong just when it matters: under back-pressure the next request waits in the socket for longer. Now the connection remembers
  the failed sequence of each partition.
- Sending the same script to Apache Kafka showed that a batch that is cut short should be `INVALID_RECORD`. We had
  `CORRUPT_MESSAGE`, which producers retry.
- librdkafka silently stops compressing unless the broker advertises Produce version 0 and, for LZ4, FindCoordinator. The kcat test
  reads its log to see that it did compress, and caught the second.
