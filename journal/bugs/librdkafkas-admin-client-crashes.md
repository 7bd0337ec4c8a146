# An answer meant for librdkafka's consumer crashed its admin client

**How it showed.** Independent testing of the clients found it. A lag monitor died of SIGSEGV in `list_consumer_group_offsets` while the catalog was paused for 8 s.

**Cause.** [To make a member ask again](librdkafka-member-never-starts.md), a failed OffsetFetch got `KAFKA_STORAGE_ERROR`, at which librdkafka has its group look for a coordinator. An admin client has no group.

**Fix.** A connection's requests show its role. Only one that has joined or sent a heartbeat gets that code, and others get `COORDINATOR_LOAD_IN_PROGRESS` and are closed.
At first they were not closed. Independent testing of the fix found that a consumer that calls `assign` then stayed at a broker without the catalog for the whole fault.

Every other quirk of a consumer was read for the same mistake. One had it: kafka-python's producer and admin client were kept waiting at a broker that was out of touch, as its consumer must be.
They are now sent away like others, once they have sent a request that no consumer does. The rest apply only to Fetch, ConsumerGroupHeartbeat or a member's commits.

**Not chosen.** `COORDINATOR_LOAD_IN_PROGRESS` for members too, which would keep them at a broker that has lost the catalog.

**Cost.** A librdkafka client that is no member dials again after each such failure. One atomic store for each request.

**Tests.** `TestAnOffsetFetchThatFailsGetsAnErrorAfterWhichItsClientAsksAgain` and `TestOnlyWhatMayBeAConsumerIsSparedHangUps`.
