# A5: a restore undid confirmed deletions and revocations

**How it showed.** By reading: a topic that was deleted, or a right that was withdrawn, just before the catalog was lost is back after a restore. The account warned only in general.

**Cause.** These changes were confirmed when only the catalog had them.

**Fix.** DeleteTopics, DeleteRecords, and changes of settings, ACLs and users are answered once the transcript has them. The account says from which time to repeat any others.

**Test.** `TestADeletionIsInTheTranscriptBeforeItIsConfirmed`.

**Cost.** Those requests take about as much longer as [an acknowledgement](a5-lost-catalog-loses-events.md).

**After 3 s they were confirmed anyway,** since the transcript stands still while the store or the catalog is full, and a deletion is the way out of that. But the way out needs only the change, not its confirmation.
The change is still made at once, and the client is now told of a timeout (`TestNoDeletionIsConfirmedWhileTheTranscriptStandsStill`, `TestAConfirmedChangeToATopicIsInTheBucket`). That needed more:

- A client that tries again takes "no such topic" for a success. Such answers wait too, and for all that their broker has read, not only for its own commits
  (`TestAChangeTakesEffectButNoTryOfItIsConfirmedUntilTheTranscriptMoves`).
- A nearly full catalog refused the transcript's cursor, so no deletion would have been confirmed there. The cursor is now let through like a deletion (`TestDeletingGoesOnInAFullCatalog`).
- New topics and partitions, quotas, deletions of groups and offsets, and all changes to the registry did not wait at all (`TestNoChangeIsConfirmedWhileTheTranscriptStandsStill`).
  Nor did `tarn user rescue` and `tarn limits`, which now write an image themselves.
- At format level 1 nothing waited. A recovery root has topics, schemas, users and ACLs, so those changes now wait for one (`TestAChangeIsAwaitedAtEveryLevelThoughAnotherNodeMadeIt`).

**Cost.** Each of those requests takes an image longer: about a third of a second, and up to a second at level 1. Without a store they time out although they take effect.
A producer that registers a known schema waits only if the registry has just changed. The attacks that hoard topics and schemas were slowed so much by the wait that they now keep 32 requests under way, in place of 2 to 8.

**A group that came and went between two images** left the catalog as the cursor had seen it, so its deletion was confirmed without a new image. If a backup or an unconfirmed image
had caught the group, a restore of an otherwise idle cluster brought it back. A new grave now counts as news (`TestTheDeletionOfAGroupThatOnlyABackupHasSeenIsRecorded`). That costs a step without other news one more read.

**A damaged value undid them too.** If a topic, schema or user is damaged before any image has it, a restore goes back to before that, yet later changes were confirmed.
They now take effect, and are answered with a timeout until the value is mended or deleted (`TestNoDeletionIsConfirmedThatADamagedValueWouldUndo`).

New topics and schemas beside such a value [are confirmed, and survive](new-topics-beside-a-damaged-value.md).

Offset commits have [an entry of their own](commits-lost-with-the-catalog.md).

**A damaged root undid DeleteRecords.** A table's root holds up no other change, since it goes back by itself. But it has the starts. If it was damaged before any image had it, DeleteRecords was confirmed,
and a restore served the deleted events again. That request is now answered with a timeout while the bucket lacks its topic's root (`TestDeleteRecordsIsNotConfirmedWhileTheBucketLacksItsTablesRoot`,
`TestADamagedRootIsOwedThoughItHoldsUpNoChange`). It costs nothing without such damage.
