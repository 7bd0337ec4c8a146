# W9: Java was told that a stored event had failed

**How it showed.** A broker paused between its commit and its answer. Java went on through another, and its retry was out of order until it timed out.

**Cause.** A lane remembers five batches, but Java has five in flight for each broker.

**Fix.** A batch whose sequence numbers have all been used is looked for in the partition, from its first timestamp on (`stream/ingest/retry.go`). If its events, with their timestamps,
are there once, it gets their offset. `DUPLICATE_SEQUENCE_NUMBER` would be simpler, but clients take it for success, so it would bring [K1](k1-false-retries.md) back.

**Tests.** `TestARetryOlderThanFiveBatchesIsFoundByItsEvents`. `TestRetryOnAnotherBrokerKeepsItsOffset` now wants the original offset of older retries too.

**Cost.** Such a retry reads up to 64 MiB, twice if its timestamps mislead, and a broker does four at a time.

## Twins, and retries that are not found

**How it showed.** A stored batch was still refused as out of order if it had an exact twin, lay over 64 MiB past its first timestamp, or had expired. That is a definite error for something that was written.

**Cause.** The search knew where to begin but not where to end, and took "not found once" for "not stored".

**Fix.** The batches that a lane remembers bound the offset of an older one, since each sequence number between took an offset (`lane.Outcome.Latest`). Twins beyond that no longer count, and a
second pass looks just before it. Events that are found twice are acknowledged as `DUPLICATE_SEQUENCE_NUMBER`, without an offset. That does not bring K1 back, since they have been read.
A search that could not see every place answers `REQUEST_TIMED_OUT`. Only one that saw them all refuses. KafkaJS, which sends no old retries and would ask for ever, is refused if events are gone.

**Tests.** `TestAnOldRetryWithATwinIsAcknowledged`, `TestAnOldRetryFarFromItsTimestampIsFoundOrLeftInDoubt`, `TestAnOldRetryWhoseEventsAreGoneIsLeftInDoubt`, and
`TestTwinsAndNewTimestampsGetTheSameAnswersThroughEitherBroker`.

**Cost.** No format changes. A producer whose numbers somebody else has used for six batches or more, all expired since, is told to try again until it gives up, where it was refused.

## Three wrong answers of the search

| How it showed | Cause | Fix, and test |
|---|---|---|
| A batch that was not stored was acknowledged. It had a number from within a larger batch, as after KafkaJS has taken that one's back, and a twin further back | The search had no lower bound | A number within a remembered batch has a known offset, and only that is read (`lane.Outcome.Earliest`). `TestNumbersWithinARememberedBatchAreNotConfirmedByEarlierTwins` |
| A true retry got the offset of its twin | The search ended 1 MiB after the first match, but an application can give equal timestamps to events that are far apart | It goes on to its upper bound. `TestAnOldRetryIsNotGivenTheOffsetOfADistantTwin` |
| A batch that had been stored and deleted was refused as out of order | An older timestamp among the events that were left counted as proof that it had not gone | Any event that is gone leaves doubt. `TestAnOldRetryThatWasDeletedIsNotRefusedBecauseLateEventsAreLeft` |

**Cost.** A retry from far back can read the whole 64 MiB although it is found. If that read fails, it is acknowledged without an offset.
A producer whose numbers somebody else has used for six batches or more is told to try again, and not refused, in any partition that has lost events to retention.

**Stock clients and `DUPLICATE_SEQUENCE_NUMBER`.** A proxy put it in the place of two acknowledgements. Java, franz-go, librdkafka 2.16 and 2.6, and kafka-python went on, and reported no offset.
Sarama went on, and reported offset 0. By its source, KafkaJS would fail the `send`. Those two have one batch of a partition in flight, so they send no old retries and do not get this answer.

## A twin that one pass cannot span

**How it showed.** A retry got the offset of equal events that lay over 64 MiB before its own.

**Cause.** One match counted as the only one, although the search had stopped before its upper bound.

**Fix.** The second pass is made after one match too, and the matches of both count. An offset is given only if together they have read every place, and met no hole. Otherwise the batch is acknowledged without one.

**Tests.** `TestAnOldRetryIsNotGivenTheOffsetOfATwinThatOnePassCannotSpan` and `TestAnOldRetryGetsNoOffsetFromASearchThatSkippedEvents`.

**Cost.** An old retry without any twin also goes without its offset if over about 96 MiB, or a hole, lie between its first timestamp and its producer's remembered batches.

## The offset of a twin, for events that are gone

**How it showed.** A retry whose own events had been deleted, or lay in a hole, got the offset of equal events that were left. And behind a twin, a retry got no offset.

**Cause.** The search guessed whose events were by what they held. It also began at the retry's first timestamp, and so never met an earlier hole.

**Fix.** From level 3 an old retry is [traced through its lane's entries](a-writer-can-test-a-guess.md), which gives its own offset whatever else is stored.
The search is left for the rest. It now gives no offset if events before its start have gone, or the partition has a hole there (`read.Unbroken`).

**Tests.** `TestAnOldRetryThatWasDeletedIsNotGivenTheOffsetOfItsTwin`, `TestAnOldRetryThatLiesInAHoleIsNotGivenTheOffsetOfItsTwin` and `TestAnOldRetryBehindATwinLearnsItsOffset`.
The tests of the search now run at level 2, where nothing is traced.

**Cost.** A retry that is not traced is acknowledged without an offset in any partition that has lost an event to retention.

**Still open.** Nor does such a retry get one behind a twin (`TestAnOldRetryThatIsNotTracedLearnsItsOffsetBehindATwin`). Nothing that is left says whose the events are, so it would be a guess.
