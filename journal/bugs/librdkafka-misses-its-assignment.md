# A KIP-848 group of librdkafka was stable, with a partition that nobody read

**How it showed.** Independent testing of the clients found it. After a pause of the catalog of 2.5 s, 1 to 5 of 60 groups had a partition that was still unread minutes later, in six runs of six.

**Cause.** A member is told its assignment once, and must ask again after a failure. librdkafka 2.16 does not after a timeout, and it waits only for one heartbeat interval. Kafka has the same fault, after its longer interval.

**Fix.** Every reply to a client that may be librdkafka has the assignment. It compares that with what it has. Telling it only on a new connection would miss one that does not reconnect after a timeout, as with another `socket.max.fails`.

**Test.** `TestLibrdkafkaIsToldItsPartitionsThoughItHasMissedAReply`. In the script that found it, no group of 120 was short.

**Cost.** Four bytes for each of a member's partitions, in each heartbeat.
