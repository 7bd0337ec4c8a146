# A large `latest` stopped for good, took the compactor's memory, or ended another topic's

**Found by** independent testing of limits and of tables. The last two rows were found while fixing the others.

| How it showed | Cause | Test, in `table/latest` |
|---|---|---|
| 700 updates had 2 GB written again for ever, with nothing logged | One deadline for all extracts, by rows and not bytes. A conflict was no failure | `TestARewriteOfAllExtractsIsKeptThroughRestartsAndSweeps`, `TestARewriteEndsThoughEachExtractOutlastsTheSweepsHorizon`, `TestAStepThatKeepsConflictingIsCounted` |
| Sixty new tables took 1,700 MiB of 1,024 | Files were read before their turn | `TestNoFileIsReadBeforeItsMemoryIsReserved` |
| Ten live keys were "too large" | Tombstones counted | `TestDeletedKeysTakeNoRoomAndStayDeleted` |
| A small topic was refused for a large one's keys, for ten minutes | Whoever crossed the sum was refused | `TestTheLargestTopicGivesWayAndReturnsOnceThereIsRoom` |
| A refused topic, or one that had lost its objects, needed an operator | It stopped burying, and the floor had one copy | `TestRowsLeaveWhileLatestIsTooLargeAndItReturnsWithoutThem`, `TestLatestReturnsByItselfAfterAllItsObjectsAreLost`, `TestLoadsResumeOnceNoRowIsFromBeforeTheLossOfTheFloorAndItsKey` |
| Erasing a superseded row failed loads | It might have been a tombstone, so all was read again | `TestTheErasureOfASupersededRowIsFollowedByReadingOnlyItsFile` |
| A compacted topic's rebuild began again after a restart | Old holes passed for new ones | `TestLatestHasEachKeysLastRowWhateverHappensBetweenItsSteps` |
| While refreshes were long, no row could expire | The clearance read the catalog at a revision from before the refresh | `TestRowsLeaveThoughEachRoundOutlastsTheCatalogsHistory` |

**Fix,** what was not chosen, and the figures: [`latest` works in bounded steps](../latest-in-steps.md).

**Cost.** The topic's key has a draft during long work, and up to 32 KiB of its floor. A replaced extract is swept at least five seconds later. The largest topic may be refused for a smaller one's growth.
A topic that has been refused keeps a floor with a root for good. An erasure of superseded rows still rebuilds if the compactor was restarted during it.
