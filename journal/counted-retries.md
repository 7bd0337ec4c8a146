# librdkafka is refused with an error whose retry it counts

**Status:** stands.

**The bug that led to it.** librdkafka was reordered at a move, though it had `retries=0` (fixed).

**How it showed.** The case of [P12](bugs/p12-order-at-a-move.md), with librdkafka, broke promise 19 in four runs of six: 33 to 98 inversions in about 108,000 events, and no error.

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

## A batch that is refused before it is parsed

**How it showed.** By reading, and then in a test: librdkafka was still told NOT_LEADER_OR_FOLLOWER for the part of a request that decompressed to too much, and LEADER_NOT_AVAILABLE when the broker could not look its topic up. It counts neither retry.

**Cause.** Only parsing said that a batch had no sequence number, and only the first of the two errors was replaced.

**Fix.** A refused batch's header is read for its producer (`noteUnsequenced`), and both errors are replaced. `TestLibrdkafkaCountsItsRetryOfABatchThatWasNotParsed` looks at the codes, and does not run the client.

**Cost.** These refusals use up a low `retries` too.

## Under another name

An application can give librdkafka any `client.software.name`, and it was then not recognised. Now every named client gets the storage error, unless the name is another library's that we know.
From version 4 of Produce the protocol obliges a client to understand it.

**Test.** `TestARenamedLibrdkafkaIsNotMadeToSendAnOvertakenBatchAgain`. It too looks only at the code.

**Cost.** A client that we do not know, without idempotence, that does not retry a storage error now fails events at a move. A renamed librdkafka 1.4 or 1.5.0 is one.

## Before 1.6

We read `rd_kafka_handle_Produce_error` of 1.5.0 for an answer that would do. Each falls into one of four kinds:

| Answer | What it does | On its defaults |
|---|---|---|
| NOT_LEADER_OR_FOLLOWER, and all others after which it looks for the leader | Retries, uncounted | Works. With `retries=0` it is this bug |
| NOT_ENOUGH_REPLICAS | Counts, but does not look for the leader | Spends its two retries at the old broker, and fails the events |
| KAFKA_STORAGE_ERROR | Gives up. 1.5.2 and 1.5.3 retry, uncounted | Fails the events |
| Closing the connection | Counts, and looks for the leader | Sends all that was in flight again, so events are stored twice |

A request does not say what `retries` is. So each cure for `retries=0` would make every such producer on its defaults fail or repeat events at a move. Kafka gives it the first answer too.
That was the wrong conclusion: see the last section.

### A fifth answer, built and undone

librdkafka matches replies by their ids. So a broker can leave out the refused request's reply, answer all others that it has read, and close. The retry is then counted, and nothing is stored twice.
Stock 1.5.0 sent about 24,000 events a run while three brokers restarted in turn:

| | As it is | With the close |
|---|---|---|
| `retries=0`: inversions, in four runs | 1 to 10 | 0 |
| Default retries, and Metadata every 3 s or 5 minutes: failed events, in four runs | 0 | 87 to 216 |

It seems not to look for the leader after every close, and spends its two retries at the same broker. Closing only for an overtaken batch, and not at a leaving broker, failed no event, but left up to 5 inversions.
It would also fail a producer that is refused for another's write. So neither was kept.

### Two answers in turn, which is the fix

No request says what `retries` is, but the client's next step does. A refusal is first NOT_ENOUGH_REPLICAS, which every release counts (`produce_refusal.go`).

- A client that sends the refused batch's first event again has retries. From then on its connection gets NOT_LEADER_OR_FOLLOWER, which is free and makes it look for the leader. So the default of two retries is enough.
- One that has not done so after a second has reported the failure. Its connection is answered and closed, which makes it look for the leader.

An event is known by its topic, partition and a hash that includes its timestamp. The header's timestamp alone would not do: a burst has several batches in one millisecond.

This answer also goes to clients whose name we do not know, in place of the storage error, which a renamed 1.5.0 gave up on and a renamed 1.5.2 did not count.
Before 1.4 librdkafka gives no name. It is known by version 0 of ApiVersions together with a leader epoch of 0 in its batches.

`bench/resends/run tarn restarts`, with stock clients on three busy cores. One run in each row, of two producers of each kind:

| | Events of each | `retries=0`: behind a later one | `retries=0`: failed | Defaults: failed, copies |
|---|---|---|---|---|
| 1.5.0 before, three restarts | 14,900 | 61 and 112 | 111 | 0, 0 |
| 1.5.0, three restarts | 13,900 | 0 | 326 and 340 | 0, 0 |
| 1.5.0, six restarts, Metadata every five minutes | 25,900 | 0 | 374 | 0, 0 |
| 1.3.0, three restarts, Metadata every five minutes | 14,700 | 0 | 142 and 153 | 0, 0 |

**Cost.** With `retries=0`, up to a second of a partition's events fail at a move. On the defaults a refusal costs one retry on each connection, so an event that three connections refuse or lose in a row fails.
So does a compressed batch that is refused three times before it is parsed, on a connection that has not yet shown a retry. Neither was seen.
A producer with `retries=0` that has seen an event fail, and at once sends it again with the same timestamp, passes for one with retries. It has then retried.
Releases 1.4, 1.5.2 and 1.5.3 were not run.
