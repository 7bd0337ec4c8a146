# A repair took rows that a restore had given up, and overlooked others

An independent reader of [the earlier fix](sweep-deletes-what-a-restore-lacks.md) suspected it. Each case was then reproduced in memory.

**How it showed.** A partition is added after a backup, and again after a restore from that, so its offsets begin at zero twice. A newer table file is then lost.
`tarn repair` put the events from before the restore at its offsets, and reported no loss for them:

- after `--release-segments`, until the sweep had deleted the kept files;
- after a second restore;
- if the index and the snapshot were lost too.

At format level 1, where any partition's offsets may be given out again, it did so until the sweep had deleted the earlier files.
And with the index lost, it called rows lost that a kept file had. `--accept-loss` then made a hole of them.
An independent tester of the operator's tools met that with no further fault, after a restore of a table of 300 partitions from a file that was a minute old: 2,400 events were neither back nor salvaged, and none with the fix.
The same befell a lost file that had been merged since the restore.

**Cause.** The repair told the two histories apart by `cluster/kept`. That key is for the sweep: the release deletes it, and the next restore raises it. It also says only which files are old, and not which of their rows still hold.
So a gap in a lost index, whose age is unknown, could use no kept file. And an old file that fitted such a gap was taken for the table's own.

**Fix.** A restore stores a *fork* beside its account: its first generation, and the offset up to which each partition came back without a new hole. It carries on those of the catalog that it brings back.
A repair uses an earlier file only up to those offsets, and takes none that passes them for a part of a lost index. Without the object it goes by `cluster/kept`, and errs towards reporting a loss.

A restore can also pass over an accepted epoch whose images are lost, and bring back a later backup of the one before. It then notes that epoch's fork for that epoch's files: `TestARepairTakesNoRowOfAnEpochThatARestorePassedOver` fails without it.

A key in the catalog would have had to hold an offset for every partition. Commit times do not tell either: a file that has a restore's hole, or was merged across the restore, spans the times of both histories.

**Tests.** `TestARepairTakesNoRowOfAHistoryThatARestoreGaveUp`, `TestAnIndexIsNotRebuiltWithAFileOfAHistoryThatARestoreGaveUp`, `TestAtLevelOneARepairTakesNoRowOfAHistoryThatARestoreGaveUp`,
`TestKeptFilesMendATableThatHasLostItsIndexToo` and `TestKeptFilesMendANewerFileWithEventsFromBeforeTheRestore` fail without it.

**Cost.** One more object for each restore, with a number for each partition and restore. It needs no format level, since earlier releases overlook it. A repair of a restored cluster reads it once in each look at a damaged table.
Rows after a restore's first hole in a partition are not taken from earlier files, even those that came back.

**Limits.** The restore and the repair must both be of this release. A restore by an earlier one records nothing and drops the forks before it, as does one that finds the object gone.

## Still open

An independent tester of the fix removed `restores/` as well as a table's index and snapshot. The repair then called all events from before the restore gone, though their files were intact; before the fix it found them.
Nothing else in the bucket says which of their rows still hold, and to guess brings the wrong rows back, which is worse. So the fix stays, and the report now names the object to put back:
`TestKeptFilesMendATableThoughTheRestoresForksAreLostToo`. For the same reason nothing can be done after a restore by an earlier release: `TestARepairTakesNoRowThatARestoreByAnEarlierReleaseGaveUp`.

That tester left three leads, and all were true. A repair [took log start offsets that a restore had given up](repair-takes-starts-that-a-restore-gave-up.md), which is fixed.
It [overlooks the segments from before a restore](repair-overlooks-segments-from-before-a-restore.md), and it [counts a restore's holes as lost events](repair-counts-old-holes-as-lost.md). Those two are open.
