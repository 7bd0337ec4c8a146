# A producer without idempotence was reordered when its zone got its first broker

**How it showed.** Independent testing of the core had librdkafka name a zone without brokers. Its leader lost the store with event 1 in flight. The zone's first broker started and stored event 2, and then event 1 was stored behind it. Both were acknowledged.

**Cause.** The producer passed from the audience of those that name no zone to its zone's, and each audience has [its own writer](../one-writer-for-each-lane.md).

**Fix.** Clients that name an unknown zone are an audience of their own. A batch of theirs is refused if any zone may have begun to write the lane, through another broker, since it arrived.

**Not chosen.** An audience for each name: frameworks append to names, so an entry would have no bound. Telling the sequencer each zone that a name could mean: that is exact, but changes the protocol between brokers.

**Cost.** The sequencer cannot tell which zone such a client names. So its batch in flight is also refused, with a retriable error, when another zone first writes the lane or changes its writer. Other clients pay one checksum of a byte for each batch without sequence numbers.

**What is left.** A client of zone `eu` that names `eu-1a` is not guarded when `eu-1a` gets its first broker. Nor is a batch that the network holds until after its successor is stored, if its broker has still not heard of the zone.
Independent testing of the stream also found the reverse, in four runs of four. Each process remembers for itself which zones it has seen (`Table.everZones`). So once a zone has no broker and no seat, an older broker keeps its clients in that zone's audience, and a newer one does not.
`TestAProducerKeepsItsOrderWhileItsZoneHasNoBroker` shows it, and is expected to fail.

**Tests.** `TestAProducerKeepsItsOrderWhenItsZoneGetsItsFirstBroker`, `TestABatchForAZoneWithoutBrokersIsRefusedOnceAZoneMayHaveOvertakenIt` and `TestEachZoneIsAnAudience`.
