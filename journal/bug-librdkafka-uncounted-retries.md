# librdkafka was reordered at a move, though it had `retries=0`

**How it showed.** The case of [P12](bug-p12-order-at-a-move.md), with librdkafka, broke promise 19 in four runs of six: 33 to 98 inversions in about 108,000 events, and no error.

**Cause.** The old broker rightly [refuses a batch that may have been overtaken](order-without-idempotence.md), with NOT_LEADER_OR_FOLLOWER. librdkafka does not count a retry after that error.
It sends the batch to the new broker, behind later ones, and reports success. The brokers' logs showed the refusals, and the same events arriving at the new broker.
The two runs that held had no refusal, so one good run proves nothing.

**Fix.** librdkafka 2.10 and later is told KAFKA_STORAGE_ERROR instead, after which it counts the retry. Twelve runs had no inversion. Four of them had refusals, and in those 787 of about 432,000 events failed.

**Cost.** An entry does not say which client wrote it, so a producer is also refused for another's write, and what was a harmless retry becomes an error. 26 of those events had no successor on its way, and would have been in order.
Java is treated the same. An exact refusal needs to know who wrote an entry, which is a new format.

**Test.** `TestLibrdkafkaWithoutRetriesIsNotMadeToSendAnOvertakenBatchAgain`. It looks at the error's code, and does not run the client.
