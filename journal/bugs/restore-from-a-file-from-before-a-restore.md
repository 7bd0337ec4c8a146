# A restore from a file that was older than another restore lost the unfolded events

**How it showed.** Independent testing of the operator's tools took a backup file, restored as usual, wrote events, and then restored from that file. 19 of 20 acknowledged events became a hole, though their segments were there.

**Cause.** [Going on beyond a gap](restore-from-an-old-file-loses-the-tail.md) was switched off in a band that had claims of a later epoch.

**Fix.** Each epoch's claims are judged by themselves, and placed after those of the epoch before. A claim counts only if no later fork gave its offsets up, and its own epoch had its partitions in the same slots. A fork now records if its restore gave any new slots.

**Test.** `TestARestoreFromAFileFromBeforeAnotherRestoreBringsBackTheUnfoldedTail`.

**Cost.** None. Without that restore's `.forks` object, the events are still skipped and salvaged.
