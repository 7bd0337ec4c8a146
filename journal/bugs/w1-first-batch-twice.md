# W1: Java stored an event twice after one broker's pause

**How it showed.** A producer's first batch waited at a paused broker, and its second went to another. The partition held `first, first, second, third`.

**Cause.** The second was told `UNKNOWN_PRODUCER_ID`. Java then starts a new epoch and renumbers all that it has in flight, so the first was stored in both epochs.

**Fix.** No client gets that error. The batch is told to try again (`api/kafka/produce_setback.go`). Clients retry a partition's batches in order, once the earlier ones are settled.
So if it is the first to come back on its connection, there is no earlier one, and the producer *resumes* with it. Any earlier batch on that connection takes the permission away.
Kafka accepts such a batch at once, which lets it overtake the first.

librdkafka must come back four times, since [its threads can race](../moving-clients.md#librdkafkas-gap). KafkaJS resumes at once: it has one request in flight, and its retry is not the same batch.
A client that retries a later batch before an earlier one, which no stock client does, gets the earlier one refused as out of order.

An item of an entry can start a producer only at zero. So one that resumes is written as returning, with a state that expects its number. Every release can apply that.

**Tests.** `TestAnUnknownProducerResumesWithTheEarliestBatchThatItRetries`, `TestALaterBatchDoesNotOvertakeAFirstOneThatFails`, and the model in
`TestAnyBrokersGiveKafkasAnswersAcrossCheckpointsAndIdleness`. The first case was played again six times, with no copy.

**Cost.** One retry for each partition of a forgotten producer. Relays carry the permission in a tagged field.
