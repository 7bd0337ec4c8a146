# TLS and ACLs on the hot path

**Status:** partly. The relay that it mentions is gone. The rest stands.

## What they cost

`tarn load --scale 0.04 --duration 30s --seed 1` (60,000 events/s) on a plain `tarn up`, and on `tarn up --secure` as a user with 203 ACLs,
in turn, at 489859c. The machine was busy: 14 cores that other work also used, and a load average of 20 to 70. Figures are cores.

| | Brokers | Compactor | Catalog | Store | Generator | Events for a CPU second of the first three |
|---|---|---|---|---|---|---|
| Open | 0.77, 0.68, 0.72 | 0.35, 0.34, 0.32 | 0.29, 0.28, 0.29 | 0.24, 0.22, 0.25 | 0.60, 0.55, 0.58 | 38,200, 39,885, 41,303 |
| Secured | 0.86, 0.91, 0.82 | 0.36, 0.46, 0.37 | 0.33, 0.25, 0.29 | 0.31, 0.37, 0.30 | 0.73, 0.81, 0.68 | 33,809, 32,562, 35,468 |

The second secured run missed the promise of one second (p99 1.7 s), while the load average went from 28 to 70. The other five kept it.

A broker encrypts or decrypts each event three times: from the producer, to the store, and to each consumer. The rights are cheap
beside that (`BenchmarkPermit`, with 902 ACLs for the user; `BenchmarkLogin`):

| | |
|---|---|
| Are the connection's rights still current? Once or twice for a request | 29 ns |
| A topic that the connection has asked about before | 10 ns |
| The same by scanning the ACLs | 6,800 ns |
| A password that was right before | 2 µs |
| Hashing one | 820 µs |

So a connection remembers its answers, by topic name, for as long as its rights are the same object. No index over ACLs was needed.

## Deadlines go under TLS

The Kafka server judges a slow reader by writing with a deadline of half a second, looking at the progress, and writing again. In
Go a write that times out ruins a TLS connection for good, so wrapping the listener would have cut off any consumer that paused for
that long. The retries now happen in a socket *under* the TLS layer, which never sees a timeout. Replies are also joined into whole
records first, since TLS has no `writev` and a fetch's reply can have thousands of pieces.

## The catalog's ports are ours

Embedded etcd can do mutual TLS itself, but reads its CA once, and then serves gRPC through `net/http`. So a secured member gives etcd no
client port, and serves etcd's gRPC service on a listener of its own, as it already did for peers. The two were not compared for speed.
What is left is the dialling side of Raft, whose transport etcd does not expose: there a new CA takes a rolling restart.

## Brokers among themselves

A broker that relays batches must be let in on another's Kafka port. Asking every caller for a certificate would have some clients
offer one that they hold for another purpose, and fail. A node therefore asks to be asked, with a protocol name in its TLS hello.
