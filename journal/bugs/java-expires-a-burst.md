# A Java producer on its defaults fails part of a large burst to one partition

**Fixed** by [claims](../sequencer.md): an acknowledgement waits for one PUT. The simulation's test passes with PUTs of 100 to 200 ms. On a store that takes over about 0.25 s the limit below is back.

**How it shows.** Java 4.4.0 sends 50,000 events of 620 bytes to a topic of one partition, on a healthy cluster. After two minutes a third fail with `TimeoutException: Expiring N record(s)`.
Nothing that was acknowledged is lost, and a few of the failed events are stored. Found by an independent tester of the clients.

**Cause.** Java has five requests in flight, each with one batch of 16 KiB for the partition. At 0.45 s for an acknowledgement that is 170 KB/s. `send` blocks only once 32 MiB are buffered,
and those take longer than `delivery.timeout.ms`. An acknowledgement would have to take under 0.29 s.

**Why a broker cannot prevent it.** This is argued from the protocol and the client's rules; nothing was built.

- No reply can raise the batch size or the requests in flight, or make `send` block sooner. A throttle delays the requests, and leaves the buffer as it is.
- [More ids for a broker](../librdkafka-connections.md) do not help, since a partition has one leader, and so one connection.
- An acknowledgement waits for the segment, the commit and the transcript in turn. Any sooner, it would confirm events that [can still be lost](a5-lost-catalog-loses-events.md). A slower store would bring the failure back even then.

**What helps.** One run each, side by side on one cluster:

| | Failed | Took |
|---|---|---|
| The defaults | 17,100 | 123 s |
| `batch.size=262144` | 0 | 13 s |
| Four partitions, with keys | 0 | 49 s |
| A topic with `ack.after.transcript=false` | 0 | 61 s |
| `buffer.memory=8388608`, so that `send` blocks | 0 | 184 s |

**Test.** `TestAJavaProducerDeliversAFullBufferToOnePartitionInTime` is expected to fail. It times five requests in flight on the real write path, in simulated time, and works out the rest. It also checks the advised batch size.
