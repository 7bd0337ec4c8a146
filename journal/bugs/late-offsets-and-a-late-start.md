# Late offsets joined a later transaction, and a late InitProducerId ended one

**How it showed.** Independent testing of the core found both. A TxnOffsetCommit was held on the way while its group moved to another broker and back, and then replaced offset 12 by 5.
A proxy held librdkafka's first InitProducerId, and delivered it after the retry had begun a transaction, which fenced the id's only producer.

**Cause.** Both were judged only by whether their broker had been away. A group can leave and come back without that, and a starting client names no epoch.

**Fix.** They now follow the rule of the other requests: a connection must be newer than whatever its request could undo, or it is closed and a living client dials again.
For offsets that is the group's arrival at this broker. For a start it is the id's last start over another connection, and the last moment at which another broker was the coordinator.
A member's plain commit had the same gap, and is refused over a connection from before its group left, unless it may be one of KafkaJS's seeks.

**Not chosen.** Judging offsets by the id's last decision, like EndTxn. They go over another connection than that, so an older client would dial again in every transaction.
Storing an id's last start in the ledger: a client that skips ApiVersions has no position on a new connection, so it could never start.

**Cost.** A transactional producer reconnects once after its group has moved. The coordinator keeps about 50 bytes for each of up to 131,072 ids. No format has changed.

**Tests.** `TestLateOffsetsAreRefusedAfterTheGroupHasBeenWithAnotherBroker`, `TestAMembersLateCommitIsRefusedAfterTheGroupHasLeftAndComeBack` and `TestALateInitProducerIDFencesNobody`.
