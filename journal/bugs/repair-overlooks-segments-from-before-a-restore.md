# A repair overlooks the segments from before a restore

This bug is open: `TestSegmentsFromBeforeARestoreMendAFile`.

**How it showed.** An independent tester of [another fix](repair-takes-rows-that-a-restore-gave-up.md) suspected it, and it was reproduced in memory. Events are folded, the catalog is lost and restored, and their table file is lost.
`tarn repair` calls them gone, and `--accept-loss` makes a hole of them, though the restore has kept their segments. It takes both losses, and the repair reports this one.

**Cause.** A repair finds a folded event's segment through the transcript, and searches only the present epoch's. An earlier one may have other events at the same offsets.

**The attempt.** For offsets that no other source had, the repair also searched the last earlier transcript. It took a block only if a fork followed its segment, and only the rows below the forks.
It left out that epoch's backups, since one may be of a catalog that went back, with other entries below the fork. Without either condition on forks it put other events at used offsets, which
`TestARepairTakesNoBlockOfAHistoryThatARestoreGaveUp` now guards against.

That mended the file in memory, with no node running. With real processes it brought back none of 903 events. A transcript is deleted once two backups have followed it. Accepting a restore stores one, and a compactor
stores the next as soon as it records: six seconds later the earlier transcript was gone. The test now has that step, and the attempt fails it too. So the attempt was undone.

**What a fix would take.** The earlier entries would have to last until the segments are released.

- Keeping their images in `backups/` lengthens every listing of it, and compactors of earlier releases would delete them all the same. A later restore that has lost the newer images would also fall back on that epoch.
- The restore could copy the entries to an object of its own. That is a new stored format.

Neither was tried. The segments alone are not enough: a block does not say which offsets its events got, or whether it was committed at all. To place it by its time would be a guess, and wrong rows are worse than a reported loss.
