# After a restore from an old file, the sweep deleted the only copy of events

Found by an independent tester of the operator's tools.

**How it showed.** The catalog and `backups/` were lost, and the restore was from a file that was a minute old. 57 of 124 events were in neither their topic nor the salvage topic. Their table files were intact, and were swept ten seconds later.
So were the merged files from which `tarn repair` would have mended the restored table.

**Cause.** A restore kept all earlier segments from the sweep, but no table file.

**Fix.** If files reach further than the segments explain, or a table names objects that are gone, the sweep leaves the earlier table files too, until `--release-segments`. The account says so, and asks for a repair.

**Test.** `TestTableFilesWithEventsThatARestoreLacksAreKeptUntilTheyAreReleased` fails without it.

**Cost.** After such a restore, no table file from before it is deleted until the release, also if it has expired or was trimmed, unless its topic is deleted. One more key, which a compactor of an earlier release overlooks. One more read in each pass of the sweep.

**Salvage.** A restore that keeps table files also copies their rows at the offsets that it skips to the salvage topic. A file describes itself, so the restored layout is not needed.
Each offset is taken from one file, and from another if that one is damaged. In the tester's case 77 of 142 events were nowhere without this, and none with it.
`TestARestoreFromAFileSalvagesWhatOnlyTableFilesHave` and `TestEventsThatOnlyTableFilesHaveAreSalvaged` fail without it.

It costs such a restore the time to read and write those events, one page group after another. A nightly file could make that a day of events while the cluster is down, so it stops after 1 GiB, and the account says so. No test reaches that limit.
An event that is in a stray segment too is salvaged twice, since a segment has no offsets to tell by. Records that were deleted after the backup may be salvaged, as from segments.

**Every restore from a file keeps them.** Two cases were left at first. If the stray segments had at least as many events as the files added, the restore took the files' events for those of the segments.
And the sweep took a topic that was newer than the backup for a deleted one. Now a restore that is given a file always keeps table files, and so salvages them. It also writes into `cluster/kept-files`
the ids of the topics that it does not know and that have files from after the backup's horizon. The sweep leaves those files, a later restore carries the ids over, and the account lists the folders.
`TestTableFilesAreSalvagedThoughSegmentsHaveMoreEvents` and `TestAfterARestoreFromAFileTableFilesAreKeptUntilTheyAreReleased` fail without it.

The cost above now falls on every restore with `--from`, also if nothing was lost. A topic that was deleted shortly before the loss, and not swept yet, may be taken for a new one, and its files then stay until the release.
The key holds 32,768 ids, and the account says if there were more. No test reaches that limit.

**So does one whose newest images are lost.** A table file that is over 30 generations newer than the last image shows that, and the restore then does as with a file. `TestTableFilesOfATopicThatOnlyLostImagesHaveAreKept` fails without it.
A merge that was under way in a cluster that had long been idle may set it off needlessly, which costs room until the release.

**Not without holes.** An independent tester of the fix restored at format level 1, where offsets are given out again, and then lost a newer table file. `tarn repair` rebuilt it from the kept files, with the old events at those offsets.
Such a restore again keeps no file, as before: `TestARestoreThatLeavesNoHolesKeepsNoTableFiles`. With `--upgrade` it leaves holes, and keeps them.

**Kept files are no source for newer ones.** Another tester found the same with holes: a partition that was added after the backup, and again after the restore, begins again at zero. The repair's check of commit times let the old rows pass.
It then took rows from kept files only for a file from before the restore: `TestARepairTakesNoKeptRowForANewerFile`. The cost was that a later merge of such files, if it was lost, was not rebuilt from its kept inputs.
That rule was both too weak and too strict, and [another has replaced it](repair-takes-rows-that-a-restore-gave-up.md).

**Still open.**

- At format level 1 without `--upgrade`, the events that only table files have are lost: `TestAtLevelOneARestoreFromAFileSalvagesWhatOnlyTableFilesHave`. Keeping them was not tried again after the repair's mend.
- A compactor of an earlier release overlooks `cluster/kept-files`, and deletes the files.
- The events are not back at their offsets. Among them are the last few from before the file, whose entries in it name segments that have been swept since: `TestARestoreFromAFileBringsBackTheEventsBeforeIt`. Putting the files into the table's index has not been tried.
- Events beyond the limit are only in the kept files.
- The files of a topic that is newer than the backup are kept, but not salvaged: `TestTableFilesOfATopicThatIsNewerThanTheFileAreSalvaged`. Nor are the rows of partitions that were added since. Neither has been tried.
- A restore without `--from` whose bucket has lost the images of 30 s or less still goes by the counts, and keeps no file of a topic that it does not know: `TestTableFilesOfATopicThatOnlyLostImagesHaveAreKeptThoughThoseWereFew`.
  It looks like an ordinary one, and to keep and salvage files after each of those was not tried.
