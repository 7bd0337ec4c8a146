# After a restore had made a topic again, the next skipped every topic's tail

**Who found it.** Independent testing of the operator's tools, twice in two and under load.

**How it showed.** The catalog and `backups/` were lost twice, and restored from one file. The second restore made holes of all unfolded events, 3,152 in one topic, though no segment was lost.

**Cause.** [A fork](restore-from-a-file-from-before-a-restore.md) said only that *some* partition had got new slots, so none of that epoch's claims was trusted.

**Fix.** It says which. A claim is left out only if it has events in a slot that the file has for such a partition. Ignoring the flag would do for the same file, but a newer one may have another topic in those slots.

**Test.** `TestASecondRestoreFromAFileKeepsTheTailThoughTheFirstMadeATopicAgain`, with either file.

**Cost.** One more field in a fork, at level 5.
