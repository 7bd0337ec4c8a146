# A KafkaJS consumer that was far behind died of one large batch

**How it showed.** An independent tester of the clients found it, with no fault. A default KafkaJS consumer that was 400,000 small events behind in a partition died with
"Maximum call stack size exceeded", and did not restart. Sarama 1.45 dropped its connection again and again, and took 14.8 s for what takes it 1.7.

**Cause.** The [one large batch](../late-consumers.md#one-large-batch) was bounded by bytes alone. KafkaJS passes a batch's records as the arguments of one call, which fails from about 125,000.

**Fix.** It has 50,000 records at most, and the broker does not read far beyond those.

**Cost.** A distant consumer of events under 330 bytes catches up by 50,000 in a round trip, where it got up to 16 MiB. That was not measured.

**Test.** `TestAJoinedBatchHasNoMoreRecordsThanClientsCanTake`, in `internal/stream/read`.
