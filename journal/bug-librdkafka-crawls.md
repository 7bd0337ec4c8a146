# Partly open: an idempotent librdkafka producer of many partitions waits for seconds

**How it showed.** With its defaults and 2,000 partitions, its median was 16 s.

**Cause.** It puts one partition in a request, and keeps five requests in flight on a connection.

**Fix.** `2c366c1` shows a producer that starves in this way more broker ids, and so more connections: see [librdkafka-connections](librdkafka-connections.md#unasked).
`TestAStarvedLibrdkafkaGetsMoreConnectionsAndKeepsItsOrder` covers it. It costs the client a thread for each connection.

**What is open.** Its events wait for several seconds until it is noticed. And librdkafka before 2.10 tells brokers apart by address, so it cannot be shown more, and stays slow.
`TestAnOldIdempotentLibrdkafkaWritesManyPartitionsInTime` shows that, and is expected to fail.
