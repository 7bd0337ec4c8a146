# One wait for the bucket, for all partitions

**Status:** partly. One wait still covers the first commits in a topic. The floor for seeks is gone ([seeks-always-wait](seeks-always-wait.md)), and routine commits are stored too ([offset-records](offset-records.md)).

**The problem.** A commit whose loss could make a group skip events [waits for the bucket](bugs/commits-lost-with-the-catalog.md): a partition's first, and one that goes back.
That is about a quarter of a second. KafkaJS commits each seek by itself and waits for the answer, so no two of them shared a wait.

**How we knew.** `admin.setOffsets` of 200 partitions took 53 s, against 8.6 s on Kafka. With one SIGTERM to each broker meanwhile, it resolved with 108 of 200 set: a stopping broker waited 20 s for it, and KafkaJS
drops the rest at the first failure. In the simulation, a new group that commits each event had a p99 of over 20 s, and of commits queued between other requests all but the first thirty timed out.

## Options

| Option | Outcome |
|---|---|
| Confirm every member's commit by the catalog alone | Quickest, and outlasts any outage of the bucket. But a confirmed rewind could then be lost with the catalog, and the group would skip events. Not built |
| Confirm KafkaJS's seeks at once, and wait at its next request | Its `commitOffsets` is the same bytes as a seek, and that one is confirmed to the application. Not built |
| **Let one wait store a floor for the whole topic** | Chosen |

## The floor

A restore cannot know an offset that never reached the bucket. It can know that the offset is in doubt, and then the log start is always safe.

- **First commits.** In a generation, a member's first commit in a topic waits. From then on the bucket shows a group with members and an offset in that topic, and a restore starts the topic's
  other partitions at their log start. So their first commits need no wait. By itself this takes the new group's p99 to under a second, and `setOffsets` of a new group to 7.5 s.
- **Rewinds.** The first of a run waits like any other. The second marks the topic in the group's head, and waits. While the mark stands, a restore starts the whole topic at its log start, so the rest need no wait.
  The mark goes within about two seconds of the last seek. A member that leaves waits for the offsets themselves. By itself this takes a rewind of 200 partitions to 7.7 s by `setOffsets`, of which some 6 s are
  the join and KafkaJS's own sleep, and from 49 s to 2.9 s by `seek`.
- The log start is stored as a symbol, and looked up at each OffsetFetch. A number would soon be out of range, and a consumer with `latest` would then skip everything.
- **A run keeps its coordinator.** The head says that one is running, so a drained broker stays the coordinator for all clients until it is over, for 20 s at most. That replaces two guesses, and holds when another member joins.
- **Queued commits** share their wait across heartbeats, fetches and OffsetFetch (`kafka/look_ahead.go`).

The times are from one run each: stock KafkaJS, three brokers on three cores, the `standard` store.

## Wrong guesses

- **That OffsetFetch ends a run.** KafkaJS has a fetcher for each broker, and the idle ones ask for offsets before and all through the run. With that as the end, a stop cut `setOffsets` short at 139 of 200.
  A run now begins at a join or a rewind, and ends at a second of silence or at a repeated step forward.
- **Waiting for the offsets at that OffsetFetch.** Each took the mark away, and 200 seeks of a running consumer took 33 s.

## Cost

Both costs take the loss of the whole catalog, and repeat events where they used to be exact.

- A group that had members reads, from their start, the partitions in which it had not committed, if it had in others of the topic. With `latest` those can be events from before the group began.
- If the catalog is lost during a KafkaJS rewind of several partitions, or within two seconds after it, the group reads that whole topic again.

A rewind that *begins* while the bucket is away still waits, for 25 s at most, and KafkaJS then drops the rest. Only the first option above avoids that. `TestKafkaJSsSeekOutlastsALongAbsenceOfTheBucket` shows it, and is expected to fail.
