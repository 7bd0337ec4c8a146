# K7: a compactor that was short of cores never merged, and took minutes over its first file

**How it showed.** With the race detector and about a core and a half, two tests of `test/upkeep` failed. In one no file was ever merged.
In the other, three tables made no progress for 90 s after the faults had ended.

**Cause.** Merges waited for as long as any band was behind. And the least step of a backlog was two batches of 64 MiB side by side, which a kill threw away.

**Fix.** `2c366c1` had mended the first: a merge that has waited for 5 s goes on, one at a time. For the second, a band's first round now begins a backlog with batches of
4, 8, 16 and 32 MiB. That left the later steps as large as before, at over a minute each on a quarter of a core.
So a batch that takes over 10 s to encode now halves its band's batches until they would not, down to 4 MiB, and ends the round (`table/fold/stride.go`). They grow again as they become quick.

**Tests.** `TestCompactorThatStaysBehindStillMerges`, `TestStarvedCompactorBeginsABacklogWithASmallFile` and `TestAStarvedBandTakesSmallStepsUntilItHasCoresAgain`. Each fails without its fix.
The two tests of `test/upkeep` are unchanged. They passed once with the race detector on two shared cores even before the second fix, so that run does not show its effect.

**Cost.** Up to four more files for each table when a band is taken over with a backlog of over 32 MiB, and a few more round trips to the store.
With uploads of 4 s, a bystander's worst lag in `TestALargeTableHoldsUpNoOther` rose from 9.5 s to 12 s.
A starved compactor makes up to 16 times the files while it catches up, and so does one for a round after it was paused in the middle of a batch. The batches that are under way when starving begins still take their full time.
