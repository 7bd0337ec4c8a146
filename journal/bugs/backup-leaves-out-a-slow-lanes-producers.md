# A restore from a sound bucket forgot the producers of a slow lane

Found by an independent tester of the promises.

**How it showed.** Beside an idle topic of 20,000 partitions, 30 producers wrote 9,000 events to one lane. The cluster was quiet until the transcript had been deleted, took one more batch, and lost its catalog.
After the restore the retry of that batch was stored again.

**Cause.** A backup keeps a lane's entries since its checkpoint whole, since they tell of its producers. It gave each lane an equal share of 32 MiB for that, also those without events, and none to a lane that needed more.

**Fix.** Lanes take what they need, beginning with the one whose checkpoint is oldest. The busy ones come last, and the transcript still has their entries.

**Test.** `TestLanesWithoutEventsTakeNoRoomFromTheProducersOfOthersInABackup` fails without it.

**Cost.** A large cluster's backup now uses all of those 32 MiB, and up to twice that if the estimate of its entries was low.

**Quiet lanes** could still need more together, and a band with under 64 entries never gets its checkpoint. Such a band is now kept whole besides the 32 MiB, which costs a backup at most those entries of each: `TestABackupHasTheProducersOfAnyNumberOfQuietLanes`.

**Still open** if slow lanes need more together: `TestABackupHasTheProducersOfAnyNumberOfSlowLanes`. Nothing is stored twice then, since a restore now [holds](checkpoint-lost-with-the-catalog.md) those producers.
Without the bound a backup's memory would grow with the lanes. Keeping the transcript instead would keep every lane's entries until the slowest has a checkpoint. Neither was built.
