# A5: a restore undid confirmed deletions and revocations

**How it showed.** By reading: a topic that was deleted, or a right that was withdrawn, just before the catalog was lost is back after a restore. The account warned only in general.

**Cause.** These changes were confirmed when only the catalog had them.

**Fix.** DeleteTopics, DeleteRecords, and changes of settings, ACLs and users are answered once the transcript has them. The account says from which time to repeat any others.

**Test.** `TestADeletionIsInTheTranscriptBeforeItIsConfirmed`.

**Cost.** Those requests take about as much longer as [an acknowledgement](bug-a5-lost-catalog-loses-events.md).

**Still open.** After 3 s they are confirmed anyway. The transcript stands still while the store or the catalog is full, and a deletion is the way out of that. A restore undoes such a change
if the catalog is lost before the transcript moves again: `TestNoDeletionIsConfirmedWhileTheTranscriptStandsStill`.
