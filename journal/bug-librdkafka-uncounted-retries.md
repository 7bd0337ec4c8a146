# librdkafka was reordered at a move, though it had `retries=0` (narrowed)

**How it showed.** The case of [P12](bug-p12-order-at-a-move.md), with librdkafka, broke promise 19 in four runs of six: 33 to 98 inversions in about 108,000 events, and no error.

**Cause.** The old broker rightly [refuses a batch that may have been overtaken](order-without-idempotence.md), with NOT_LEADER_OR_FOLLOWER. librdkafka does not count a retry after that error.
It sends the batch to the new broker, behind later ones, and reports success. The brokers' logs showed the refusals, and the same events arriving at the new broker.
The two runs that held had no refusal, so one good run proves nothing.

**Fix.** librdkafka 1.6 and later is told KAFKA_STORAGE_ERROR in place of any NOT_LEADER_OR_FOLLOWER for a batch without a sequence number, after which it counts the retry. Twelve runs had no inversion. Four of them had refusals, and in those 787 of about 432,000 events failed.

Releases 2.16 and 2.6 and kcat (2.0.2) then produced side by side while brokers stopped and started, and each was refused. On their defaults they wrote all 19,400 events, once each.
With `retries=0`, 2.16 and 2.6 had no inversion, and no failed event was in the log.
Through 15 s without the store, the defaults failed no event either, and none that failed with this error was in the log.

**Cost.** An entry does not say which client wrote it, so a producer is also refused for another's write, and what was a harmless retry becomes an error. 26 of those events had no successor on its way, and would have been in order.
Java is treated the same. An exact refusal needs to know who wrote an entry, which is a new format.
A producer with a low `retries` now uses them up under overload or while the store is down, where it went on until `message.timeout.ms`. The default has no such limit.

**Test.** `TestLibrdkafkaWithoutRetriesIsNotMadeToSendAnOvertakenBatchAgain` and `TestLibrdkafkaCountsItsRetryAfterAnyRefusal`. They look at the error's code, and do not run the client.

**Open.** Up to 1.5.0 librdkafka never retries a storage error, so it would fail events on its defaults. One with another `client.software.name` is not recognised.
`TestALibrdkafkaThatIsVeryOldOrRenamedIsNotMadeToSendAnOvertakenBatchAgain` shows both, and is expected to fail.

## A batch that is refused before it is parsed

**How it showed.** By reading, and then in a test: librdkafka was still told NOT_LEADER_OR_FOLLOWER for the part of a request that decompressed to too much, and LEADER_NOT_AVAILABLE when the broker could not look its topic up. It counts neither retry.

**Cause.** Only parsing said that a batch had no sequence number, and only the first of the two errors was replaced.

**Fix.** A refused batch's header is read for its producer (`noteUnsequenced`), and both errors are replaced. `TestLibrdkafkaCountsItsRetryOfABatchThatWasNotParsed` looks at the codes, and does not run the client.

**Cost.** These refusals use up a low `retries` too.
