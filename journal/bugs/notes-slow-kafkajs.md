# Waiting for notes made a default KafkaJS consumer seconds late

**How it showed.** Independent testing of [the fix for lost commits](../offset-records.md) found it. With no fault and 48 partitions, the p99 from producer to consumer was 11.9 s, against 0.84 s before.

**Cause.** KafkaJS commits after each partition's batch, and waits. So a round of fetching took a PUT for each partition. kafka-go's `ReadMessage` does the same for each event.

**Fix.** No commit is in the bucket sooner than a PUT, so for these two clients that fix is partly undone. A member's step forward in one partition is noted, but confirmed at once. Its loss can only repeat events.

**Test.** `TestWhichCommitsWaitForTheirNotes`.

**Cost.** They can again lose commits with the catalog: those of one PUT's time, where it was up to a second. That is a known issue.

This exception was [withdrawn](last-commits-of-kafkajs-and-kafka-go.md).
