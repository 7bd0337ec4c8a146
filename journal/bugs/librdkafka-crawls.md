# Partly open: an idempotent librdkafka producer of many partitions waits for seconds

**How it showed.** With its defaults and 2,000 partitions, its median was 16 s.

**Cause.** It puts one partition in a request, and keeps five requests in flight on a connection.

**Fix.** `2c366c1` shows a producer that starves in this way more broker ids, and so more connections: see [librdkafka-connections](../librdkafka-connections.md#unasked).
`TestAStarvedLibrdkafkaGetsMoreConnectionsAndKeepsItsOrder` covers it. It costs the client a thread for each connection.

**What is open.** Its events wait for several seconds until it is noticed. And librdkafka before 2.10 tells brokers apart by address, so it cannot be shown more, and stays slow.
`TestAnOldIdempotentLibrdkafkaWritesManyPartitionsInTime` shows that, and is expected to fail.

The limit is in the client, five requests for each address, and a request cannot be answered before the store has its events. So only more addresses can help an old release. None of these ways was built:

| Option | Why not |
|---|---|
| More ports on each broker | Firewalls, load balancers and Kubernetes services pass only the one. A partition that is sent to a closed port stops, which is worse than slow |
| Other spellings of an IP address, such as `0x7f.0.0.1` | Resolvers differ in what they take, and certificates do not match them. The same risk |
| A host name in other mixes of upper and lower case | The safest, but it does nothing for brokers that are known by IP address, and a proxy that routes by name may not ignore case |
