# The last commits of KafkaJS and kafka-go could be lost with the catalog (narrowed)

**Who found it.** It was kept as [a trade](notes-slow-kafkajs.md). Any nameless member with their versions of OffsetCommit had the same loss.

**Cause.** Their steps forward, and KafkaJS's seeks, were confirmed before the bucket had them, through any outage of the store.

**Fix.** A confirmed commit counts for more than speed, so every step waits for its note.
A seek waits too, but for the two cases in which [that had failed](put-back-loses-a-first-commit.md): a coordinator that is stopping or drained, and a run one of whose notes has taken a second.

**Tests.** `TestEveryCommitOfKafkaJSAndKafkaGoIsInTheBucket` and `TestASeekWaitsForItsNoteWhileTheStoreIsWell`.

**Cost.** Stock KafkaJS, at 50 events a second on the `standard` store, one run each on four busy cores:

| | Before | Now |
|---|---|---|
| 3 partitions: p99 from producer to consumer | 0.32 s | 0.93 s |
| 48 partitions | 0.76 s | **13.2 s** |
| 48, with `partitionsConsumedConcurrently: 48` | 0.63 s | 0.59 s |
| `setOffsets` of 200 partitions | 8.4 s | 33 s |

By its source, kafka-go's `ReadMessage` without `CommitInterval` now reads one event for each PUT. No commit is in the bucket sooner, so no design keeps both promises for these defaults.
A longer rewind is also likelier to meet the death of its coordinator.

**What is left.** Hurried seeks: `TestEverySeekThatKafkaJSHasConfirmedIsInTheBucket`. With the store away, a seek is either confirmed without it or fails, and after a failure
[KafkaJS reports success whatever it is told](kafkajs-rewinds-in-part.md). So no one rule ends both this loss and the half-done rewinds.
