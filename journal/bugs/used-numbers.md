# Used sequence numbers still passed for a retry, by their timestamps or once their events were gone

**How it showed.** After [K1](k1-false-retries.md)'s fix, a batch with a stored batch's numbers was still acknowledged and dropped in two cases: if only its timestamps differed, and if the stored events had expired, were deleted or lay in a hole.

## Timestamps

**Cause.** They were ignored for every client, because one takes new ones for a retry.

| Client | When an event without a timestamp gets one | Leader epoch in its batches |
|---|---|---|
| KafkaJS 2.2.4 | Each time that a request is encoded (`produce/v3/request.js`) | 0 |
| Sarama | Each time that it is put in a batch (`produce_set.go`). With idempotence, 1.62 sends the same batch again; earlier releases are allowed to make it anew | 0 |
| Java, franz-go | Once | -1 |
| librdkafka, kafka-python | Once | 0, but they name themselves |

The first two rows were read in the clients' source for this. The others are as those clients are known to work, and the tests of stock clients through a kill depend on it.

**Fix.** Timestamps are compared, unless a batch has leader epoch 0 and comes from Sarama or from a client without a name (`conn.noticeRestamps`). A relay says so in a tag.
An older relay does not, so it gets no verdict on such a batch, and decides itself.

**Narrowed for KafkaJS.** With its defaults, two overlapping sends of two equal readings each, and one lost reply, both sends resolved, but one's readings were stored twice and the other's never.
KafkaJS reads its clock once for a batch, so a true retry changes timestamps from one value to one other. Any other change is now refused (`timestampChanges`), and in that scene one `send` rejects.
The rule needs no clock of ours. It would refuse a Sarama that stamps each event anew, so it holds only for a client that has neither Sarama's default timeout nor its default client id, and fills in the batch's greatest timestamp.
Tests: `TestKafkaJSsUsedNumbersDoNotPassForARetryIfNoClockExplainsTheTimestamps` and `TestASaramaThatLooksLikeKafkaJSMayStampEachEventOfARetryByItself`.
Cost: a relay writes such a retry of Sarama's itself. A Sarama that sends no ApiVersions, fills in that field (since 2025) and has changed both defaults can have a true retry refused
(`TestASaramaWithItsOwnClientIDAndTimeoutMayStampEachEventOfARetryByItself`, expected to fail). Acknowledging it would lose the events of a KafkaJS that looks the same.

At first the rule held only with KafkaJS's default timeout, and only while the events could be read. Now a batch of KafkaJS's with several timestamps keeps them in its fingerprint
(`TestKafkaJSsOwnTimestampsAreToldApartWhenTheirEventsAreGone`). The cost: if the application stamped only some of a batch's events, and they are gone, a true retry [can be refused](partly-stamped-retry.md).

**Still open** where one timestamp has become one other, as in any batch of one event, or KafkaJS has one of Sarama's defaults. That is for those two clients, of which only KafkaJS takes numbers back (`TestKafkaJSsUsedNumbersPassForARetryIfOnlyTheTimestampsDiffer`). If the application leaves timestamps to KafkaJS, no harm is done:
each acknowledgement still has an event of its own with its key, value and headers. If it sets them, the event has the failed `send`'s timestamp.
A batch does not say who stamped it, so that request and a true retry can be the same bytes, after the same history. Refusing both would stop every KafkaJS producer at its first lost reply, and storing both would double it.
Asking for the batch once more, to see whether its timestamps move, was thought through and not built. Numbers are reused when sends overlap or retries are used up: in the first case the next batch
is another `send`'s, and in the second the question itself would use up a true retry's last attempt.
No number of questions would do: the attempts of one `send`, and that many sends without retries which the application stamps with `Date.now()`, are the same bytes at the same times.
The first must be stored once, and the second refused or stored each time. Comparing with a broker's clock would tell only old timestamps apart, and would refuse the true retries of a client whose clock is wrong.

## Events that are gone

**Cause.** Nothing was left to compare with.

**Fix.** From level 3, an entry has a 32-bit fingerprint of each idempotent batch, and a producer's state keeps those of its last five. It decides only if the events cannot be read any more.
KafkaJS's true retries, which were refused then, now get their offsets too.

| Option | Why not |
|---|---|
| Refuse, or store again | Stops or doubles a sound producer |
| Fingerprints only in the writer's memory and its checkpoints | Free for the catalog, but lost with the writer, which is when retries come |
| 16 bits, as at first | One in 32,768 other batches passed, and was lost |
| 64 bits | A batch is often one event, so the catalog would be written three times as much as without fingerprints. 32 are as many as Kafka's own checksum has |

**Still open.** Batches from before level 3 have none (`TestBelowLevelThreeUsedNumbersPassForARetryIfTheirEventsAreGone`). Nothing of such a batch is stored any more, so a true retry and other events meet the same state, and an older node can store no fingerprint. And other events match by chance about once in two billion, since a fingerprint is tried with and without timestamps.

**Tests.** `TestUsedNumbersDoNotPassForARetryIfOnlyTheTimestampsDiffer`, `TestUsedNumbersDoNotPassForARetryIfTheirEventsAreGone`, `TestARetryOfExpiredEventsIsKnownByItsFingerprintOnAnyBroker`, `TestNoneOfManyOtherBatchesPassesForARetryOfEventsThatAreGone`,
`TestOnlyKafkaJSAndSaramaMayGiveARetryNewTimestamps`, `TestARelayThatDoesNotSayWhetherABatchIsRestampedGetsNoVerdict`, and `TestTwinsAndNewTimestampsGetTheSameAnswersThroughEitherBroker`.

**Cost.** Entries of version 3 and producers of version 2. Four more bytes for each idempotent batch in the catalog and the transcript. By arithmetic that is 5.7 MB/s more at Larkfield's peak,
so 11.3 in all, which is over the benchmark's target of 10. Nothing enforces that target. Sixteen more bytes of memory for each producer in each partition. A client that is unknown to us, names itself, and takes new timestamps for a retry, is refused as out of order.

Measured with 600 producers over 240 partitions, at 15,000 events/s and 1.03 to a batch, one run each: going from 16 bits to 32 took the catalog from 6.1 to 8.2 bytes for each batch, and nothing was refused.
A producer takes 94 bytes of heap in each partition (`TestAProducerCostsUnder100BytesInEachPartition`). The full load was not run.
