# K1: KafkaJS's events were acknowledged with other events' offsets, and dropped

**How it showed.** On a healthy cluster a lane moved, every `send` resolved, and 190 events were nowhere in the log. A broker that died after its commit did the same.
A drain dropped events that a `send` simply left out of its result.

**Cause.** Three things together.

1. A lane took any batch with a remembered sequence number and count for a retry.
2. When one broker of a `send` fails, KafkaJS takes back the request's sequence numbers, stored or not, and sends again only to brokers that have not answered.
   Its next `send` then has old numbers and new events.
3. Brokers refuse one partition to announce a move. They were to spare KafkaJS, but it sends ApiVersions only to its first broker, and the others took it for franz-go.

**Fix.** A retry is acknowledged only after its events have been read at the original offset (`stream/ingest/retry.go`). Other events get `OUT_OF_ORDER_SEQUENCE_NUMBER`.
And KafkaJS is recognised on every connection, and shown one leader for all partitions (`api/kafka/kafkajs.go`), so a `send` fails whole and is repeated whole.

| Option | Why not |
|---|---|
| A digest of each batch in its entry | A batch is often one event and takes under three bytes. It would triple the catalog's writes, and leave old entries and level 1 unprotected |
| Compare timestamps too | KafkaJS takes new ones for each attempt. So the same keys, values and headers with the same numbers still pass for a retry |
| Store the other events, and wind the sequence back | No error, but a retry that deals keyless messages to other partitions would add copies unnoticed |

Events that have expired or lie in a hole cannot be compared. Then the numbers decide, as before, except that KafkaJS is refused. Refusing everybody was tried for holes:
it stopped sound producers in `TestNoDamageGivesAWrongAnswer`.

KafkaJS still reuses numbers when a `send` has used up its retries, when sends overlap, or when a retry deals keyless messages anew. That `send` now rejects, and the application needs a new producer.

**Tests.** `TestOtherEventsWithAStoredBatchsNumbersAreNotARetry`, `TestARetryIsNotConfirmedWhileItsOriginalCannotBeRead`, `TestARetryOfExpiredEventsIsTrustedUnlessItsClientReusesNumbers`,
and `TestKafkaJSLosesNothingOfSendsThatSpanBrokersAsTheyComeAndGo`, which fails on `2c366c1` with and without idempotence. `kafkajs-across-brokers` no longer resends what a result lacks, nor allows copies.
`TestRetriesOfOddEventsKeepTheirOffsetsFromLogToTable` sends true retries of null, empty, large and compressed events, through a relay too, from the log, from the table and after DeleteRecords.

**What the fix broke.** Sarama and kafka-python can send Produce v7 with leader epoch 0 and no ApiVersions, and were then taken for KafkaJS. That was found in their source, and shown with requests of that form.
Without idempotence they lost the guard of their order at a move. They leave the producer's epoch at -1, which now tells them apart (`TestOnlyKafkaJSGoesWithoutTheGuardOfItsOrder`).
With it, a batch could resume ahead of a first one that had failed. Now none resumes behind a failure on its connection (`TestAClientThatLooksLikeKafkaJSDoesNotOvertakeItsFirstBatch`).

**What was left** is in [used-numbers](used-numbers.md): timestamps are now compared, and a short digest stands in for events that are gone.

**Cost.** No format changes. A retry waits for a read, usually one GET, and times out while its original is unreadable. KafkaJS uses one broker, for fetches too, so its events may take one more hop,
and without idempotence two brokers may write a lane. A KafkaJS producer has one request in flight in all, where it had one to each broker.
When its coordinator is killed, a KafkaJS consumer waits 5 s for each idle fetcher between retries, as it does beside any spare: it was back after 74 to 93 s, where it took 47 to 57, until [sessions began sooner](orphaned-group-waits-a-session.md).
A broker of `0abc5be` that is handed a batch during an upgrade does not compare it.
