# Every seek waits for the bucket, and three rules for single clients go

**Status:** stands.

**The problem.** KafkaJS's seeks were [confirmed without the bucket](bugs/last-commits-of-kafkajs-and-kafka-go.md) once a note was a second late, or their coordinator was leaving.
A catalog that was then put back by a moment kept the old offsets, and the group skipped events. `TestEverySeekThatKafkaJSHasConfirmedIsInTheBucket` showed it.
The exception also needed [a floor](group-commits-and-the-bucket.md) in the group's head, and a second wait at LeaveGroup.

| Option | Outcome |
|---|---|
| Keep the exception | A confirmed commit can be lost |
| Each seek waits for an image | 250 ms each, as measured for the floor: 53 s for 200 partitions |
| **Each seek waits for its note** | Chosen. One PUT each, as it already was on a healthy cluster |

A note holds the exact offset, so the floor is no longer written, and a restore during a rewind no longer sends a whole topic back to its start. A restore from an older bucket still goes by it.

**What it costs.**

- A stopping coordinator used to hurry 1,000 seeks through in its 20 s. They now take 80 s in the simulation, so it waits for two minutes, and the units in `deploy/` give it that.
- If the store goes away in the middle of a rewind, the next seek waits, for 25 s at most. After that, or after a shorter `requestTimeout`, KafkaJS drops the rest and reports success, as it does when its coordinator dies.
  A test that asked for an answer within 10 s of a 15 s outage could only be passed by confirming what the bucket lacked. It now asks that the seek outlasts the outage, and is in the bucket.
- For a rewind that begins in an outage there is a cure: `setOffsets` describes the group first, and does report that error. So DescribeGroups now needs the 5 s lease, like OffsetFetch.

## Listing and describing

kafka_exporter describes groups at the broker that listed them, and got `NOT_COORDINATOR` for 8 of 12. Any broker now describes a group from the catalog, as it already answered OffsetFetch.

For ten seconds after a handover, the old senior gave all groups to clients that remove repeats, and `COORDINATOR_LOAD_IN_PROGRESS` to those known to keep them. A client that did not say who it was got them twice.

| The old senior's answer to all | Outcome |
|---|---|
| All groups | Twice, for librdkafka and kafka-python |
| `COORDINATOR_LOAD_IN_PROGRESS` | The first plan. But Java and franz-go repeat the request until the handover is over, and then hear "none". If they had asked the successor too early, that is an empty list with no error. From their sources; not run |
| **`UNKNOWN_SERVER_ERROR`** | Chosen: no client repeats it. A listing that asks the old senior fails for those ten seconds |

**Not built:** the same error from a broker that has just started, for the senior that dies in the middle of a listing. Every listing would fail for ten seconds after any restart.
Narrowed to brokers that had been the senior, it would still fail for most of a rolling restart, in which each is the senior in its turn. That case stays a known issue.

## Lost partitions

Only librdkafka was refused a commit for others' partitions, and a standby with an offset that it had never committed was then refused for good. Now every current member's commit is stored, as
[it was for all other clients](bugs/a-member-commits-for-a-lost-partition.md). A repeat still undoes nothing.
