# Confirmed offset commits were lost with the whole catalog (narrowed)

**How it showed.** In the simulation, a restore just after a confirmed commit did not know of it. A group that had gone back went forward again, and one
that had only begun had no offset, so with `auto.offset.reset=latest` it started at the end. Both skip events.

**Cause.** A commit was confirmed when only the catalog had it.

**Making every commit wait was built, twice.** These are from the simulation: franz-go, a new group, 160 partitions, 30 s, two runs each.
They are the p99 from producer to consumer.

| The consumer commits | No commit waits | All wait | As now |
|---|---|---|---|
| In the background | 461 to 482 ms | 469 to 499 ms | 482 to 497 ms |
| After each poll, at 200 events/s | 478 to 498 ms | 967 to 970 ms | 795 to 824 ms |
| After each event, at 20 events/s | 317 to 336 ms | **25 s**: it reads four a second, for ever | **22 s**: it reads four a second until each partition has an offset |

With all waiting, `TestEventsReachAConsumerThatCommitsAfterEachPollWithinASecond` measured 935 and 1,016 ms, and about 1,200 before images overlapped.

No request is held up behind a commit here. The application itself stops until it has the answer. That is Java's `commitSync` in a loop, KafkaJS after each batch, and
kafka-go's `ReadMessage` after each event, the last two by default. The consumers that would not mind the wait are those that never show their user the confirmation.
To be in the bucket when it is confirmed, a commit needs at least one PUT of 100 ms. So no design gives the last row both promises, unless it has a third, quick place to store things.

**Fix.** The commits wait whose loss could do more than repeat events (`stream/group/lasting.go`): one that goes back, a partition's first, and a reset from outside.
A retry or a step forward from such a commit looks routine, so every commit of the group waits for the last of them. A coordinator that has just read the group
takes its last write for one. Deletions of offsets and groups [waited already](a5-restore-undoes-deletions.md). A restore's account now says to repeat a later reset.

KafkaJS drops a `seek` whose commit fails, and would commit its old position next. So if the wait runs out, it is taken out of the group, and reads the stored offset when it has joined again.
The test plays its requests. By hand, the stock client kept a seek that it made while the store was paused for 12 s, and joined twice.

**Tests.** `TestAConfirmedOffsetCommitIsInTheBucket` and `TestAConfirmedResetIsInTheBucket`, which fail without the fix; those of `stream/group/lasting_test.go`;
`TestOnlyKafkaJSMustJoinAgainAfterACommitThatCannotBeConfirmed`.

**Cost.** The table's last column, once in a group's life: about 18 commits of 590 waited in its second row. That test's p99 was 704 to 898 ms in 150 runs, against 448 to 532 in 50 before.
KafkaJS commits each partition by itself, so it starts as slowly as the last row. That is a real loss of speed, which we take because the other choice can skip events. Without the bucket, such commits take effect but fail, as do all of a group that moves meanwhile.
The attack that hoards groups now has 400 senders in place of 50, since each waits. No format changes.

`TestEventsReachANewGroupThatCommitsEachEventWithinASecond` shows that slow start, and is expected to fail. In 806 more runs the p99 of the test that commits after each poll lay around 810 ms, but reached 961.
There it is one burst of sixty events, so the test now takes the p99 of four such runs together, with the same load and limit.

**Still open.** The last second's steps forward are lost, so events are read again, as after any consumer's crash: `TestAConsumersConfirmedStepForwardIsInTheBucket`.
A second reset forward over one connection, with no member's commit in between, passes for such a step. At format level 1 the bucket has groups only in backups, so nothing waits.

**A bug of that fix.** A commit waited for an image, but not for one that had its group's values. If one was damaged first, a reset was confirmed, and a restore took the older value.
The coordinator went by hints, which did not say what is owed. It now goes by the cursor, unless a hint of level 3 says that nothing is (`Recorder.Holds`): `TestAResetThatIsConfirmedWhileItsGroupIsDamagedOutlivesTheCatalog`,
`TestNoRewindIsConfirmedWhileTheBucketLacksAValueOfItsGroup` and `TestAWaitForSomeKeysEndsOnceTheyAreSoundEvenIfItIsLate`.
At level 2 that adds a read of the cursor to a commit that waits. Tried at level 3, this read raised the p99 of the test that commits after each poll from about 810 to 880 ms.
So level 3 has one more hint, `transcript/hint/owing`, which is written only while a value is owed. While a broker knows a group's value to be owed, it confirms none of that group's commits.
OffsetDelete had the same gap: `TestOffsetDeleteIsNotConfirmedWhileTheBucketLacksItsGroup`. The coordinator and the transcript are tested apart here, with no damage under real processes.

**The moment of an upgrade.** A cursor of level 2 comes with no such hint. A broker that had seen level 3, and had not read that cursor, took the hint's absence to mean that nothing was owed.
It now believes the hints only once it has read a cursor that was stored at level 3, since none of level 2 can follow that. This costs a new broker one read. Test: `TestAValueThatIsOwedAtAnUpgradeIsNotTakenToBeInTheBucket`.

**A lost cursor.** A broker that needs the cursor for a revision which the hints had passed could wait in vain if that key was lost or damaged, since nobody had a reason to store another until the next write.
It now asks for one. This was seen only at the transcript, in virtual time. Test: `TestAWaitBehindTheHintsEndsThoughTheCursorIsLostAndNothingIsWritten`.
The cost: while every read of the cursor is damaged, a waiter makes the holder write up to ten whole images a second.

**Two answers that changed nothing.** An independent tester of the promises found both, with the store away. A reset to the offset that a group already had was confirmed at once, though the bucket lacked the step that had led there.
It now waits like any reset, if the group has stepped since its last commit that waited: `TestAResetToWhereTheGroupIsWaitsForTheBucketToHaveThat`.
And OffsetDelete said `GROUP_ID_NOT_FOUND` of a group whose deletion the bucket lacked, so a restore brought the offset back. That answer now waits, as that of DeleteGroups does: `TestOffsetDeleteFindsNoGroupOnlyOnceTheTranscriptMoves`.
Both tests fail without the fix. The cost is that a consumer which assigns itself partitions may wait once more after it has connected, and that both requests fail while the store is away.
An independent tester of the fix showed how far that goes. If such a consumer connects during an outage and commits its unchanged offset, that commit fails, and so do all later ones of its group until the store is back.
Before, only a raised offset did that. The group forgets that it has stepped only at a commit that waits, so this happens even if the bucket has long had the step. Nothing is lost.
