# P12: a producer that never retries was reordered when a broker joined

**How it showed.** 40 to 74 inversions in about 108,000 events over six joins, without idempotence, retries or an error.

**Cause.** The old broker and the new one both took the partition's batches, and a later one could commit first.

**Fix.** `2c366c1` had it: the old broker [refuses a batch that may have been overtaken](../order-without-idempotence.md). Played again once, 107,757 events kept their order, but [librdkafka needed another error](../counted-retries.md).
KafkaJS is not refused, since it would repeat the whole request, and [stays with one broker](k1-false-retries.md) when a lane moves. Its sends keep their order if each is awaited.

**Test.** `TestJavaWithoutIdempotenceOrRetriesKeepsItsOrderAsBrokersComeAndGo`. **Cost.** As in Kafka, some batches fail at a move.
