# A restore from an old backup file made holes of all unfolded events

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The catalog and `backups/` were lost, and `--from` got a file that was 80 s old. No segment was missing. Yet 16 acknowledged events became part of a hole of 229 offsets, and were salvaged among 213 that the table had. It broke promises 6 and 84.

**Cause.** Claims were followed only from the file's anchor. The sweep had deleted the folded segments just after it, so every later claim was stranded.
[We had decided](../restore-from-claims.md) to take no claim beyond a gap, thinking of a lost segment. But every real file has such a gap.

**Fix.** If images are lacking, and a claim or a table file proves commits in the gap, the restore goes on beyond it.
It first drops the claims that a later term contradicts, by its base or its offsets. It then takes one if a later claim of its term says that it was committed, or if it is of the last 45 s and leaves no gap in its partitions.

**Why the age matters.** A slow writer's claim is cut, and its blocks get a late claim, perhaps in another order. Late claims are swept after 45 s, while the blocks stay until they are folded.
The cut claim then looks like the band's last, and would put other events at acknowledged offsets.

**What is left.** These are still skipped and salvaged, where they used to be with all others:

- unfolded events of topics and partitions that are newer than the file;
- those whose claim is over 45 s old and has no witness, or was a late one that is swept.

With a `--grace` under 23 s the sweep is quicker than 45 s, and in a cluster that names no new object its progress cannot be seen. There a table that lags behind the sweep could still get a cut claim, if the term that cut it left nothing else.

**Cost.** No further request. Fewer blocks are read for salvage.

**Tests.** `TestARestoreFromAnOldFileBringsBackTheUnfoldedTail` and `TestARestoreFromAnOldFileTakesNoClaimThatWasCut`.
