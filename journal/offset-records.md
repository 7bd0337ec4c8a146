# Each coordinator stores its groups' commits in the bucket before it confirms them

**Status:** partly. The records stand. A group can choose quicker commits ([commit-durability](commit-durability.md)), and only twelve brokers write them ([few-coordinators](few-coordinators.md)).

**The bug that led to it.** A restore lost the last second of groups' commits (narrowed).

**Who found it.** It was kept as [a trade](bugs/commits-lost-with-the-catalog.md). The independent check of the promises saw it in most of its scenarios with a restore, as from offset 832 back to 794.

**Cause.** A step forward was confirmed when only the catalog had it. A catalog that was put back and rolled forward lost such commits too.

| Option | Outcome |
|---|---|
| Every commit waits for an image | Built earlier: 250 ms a commit, and all through one node |
| **Each coordinator stores a note of its groups' commits** | Chosen |

**Fix.** After the catalog's write, the coordinator PUTs the offsets with their era and revision, under the lease. All its groups share an object, and at most four are under way.
A note that is late or dropped costs nothing if the transcript gets there first, but no commit asks for an image. A commit that changes nothing needs no note once the transcript has the group.
A restore and a roll-forward apply the notes that are newer than a group's head. Notes go 10 to 20 s after the transcript has passed them.

Revisions alone would not do. A catalog that was put back gives them out again, so an old note would have undone a later rewind. Hence the era.
Rewinds, resets and a group's creation still wait for the transcript, so a note never has to tell a deleted group from a new one.

**Tests.** `TestAConsumersConfirmedStepForwardIsInTheBucket`, with all images held back; `TestNoStepForwardIsConfirmedWhileTheStoreIsAway`; `TestRollingForwardGivesAGroupBackItsCommitsOnlyOnce`; `TestNotesGoOnlyOnceTheTranscriptHasTheirCommits`.

**Cost.** From one run of the simulation, whose PUTs take 10 to 150 ms:

| The consumer commits | A commit, p50 and p99 | From producer to consumer, p99 |
|---|---|---|
| After each poll, at 200 events/s | 80 and 152 ms | 416 ms |
| After each event, at 20 events/s | 83 and 153 ms | **13 s, and rising**: it reads twelve a second. It was under 1 s |

The second row is a new known issue, and no design avoids it: a commit cannot be in the bucket sooner than a PUT.
While the store is away, every commit that waits fails.
A broker whose groups commit all the time makes about 20 more PUTs a second on such a store. That was not measured on a large cluster.

**What remains.** [KafkaJS and kafka-go](bugs/notes-slow-kafkajs.md) cannot wait for each commit: `TestEveryCommitOfKafkaJSAndKafkaGoIsInTheBucket`.
