# A librdkafka member kept its partitions, and never read them

**Who found it.** Independent testing of clients and connectors.

**How it showed.** A member got one error after its assignment, and then sent heartbeats for ever without reading. It took 7 or 8 of 9 members whose coordinator was stopped while their `on_assign` ran,
all 8 classic members during a pause of the catalog, and 2 of 96 with no fault, while [other topics were deleted](deleting-a-topic-fails-other-groups.md).

**Cause.** librdkafka does not repeat an OffsetFetch after `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`: in `rd_kafka_err_action` they only make it look for the coordinator. Kafka can set that off too.
Tarn gave those errors far more readily, even when only a commit in the same batch had failed.

**Fix.** A read of offsets needs no coordinator, so any broker answers it from the catalog, and so does the coordinator after a failed write.
If the catalog cannot be read either, a client that may be librdkafka gets an error after which it asks again. One that names itself so gets `KAFKA_STORAGE_ERROR`, the only code that also makes it look for another coordinator.
One with an unknown name gets `COORDINATOR_LOAD_IN_PROGRESS`, which the protocol allows there.

**Options that were only argued.** `COORDINATOR_LOAD_IN_PROGRESS` for all would tie Java's admin client to a broker that has lost the catalog. Closing the connection would fail the commits that are queued on it.

**Cost.** A broker that is not the coordinator reads the group twice for each batch of such requests. librdkafka's admin client speaks of a disk error when the catalog is away.

**Tests.** `TestEveryBrokerGivesAGroupsOffsets` and `TestAReadDoesNotFailWithTheWriteInItsBatch`, in `internal/stream/group`, and `TestAnOffsetFetchThatFailsGetsAnErrorAfterWhichItsClientAsksAgain`, in `internal/api/kafka`.
