# After one absence, every commit waited a second

**How it showed.** An independent tester of [an earlier fix](a-returning-broker-serves-an-old-catalog.md) found it. At format level 1, with listings of `backups/` that took 1.2 s, the catalog was paused once for 3 s.
Acknowledgements then took 1.1 s in place of 0.1 s, for as long as listings stayed slow. No release has this bug.

**Cause.** A commit that had waited a second for the check of an absence cancelled it, and the next began it anew. So it never gave a verdict. At level 1 a produce causes no stamp, which would have made the check in full.

**Fix.** The commits after an absence share one check, which goes on in the background. They wait only until a second after it began. A verdict fails those that follow.
A try that fails, or takes 30 s, is made again at the next commit, which does not wait for it beyond that first second. `Cluster.Run` ends the tries as it returns.

**Tests.** `TestAnAbsenceCostsCommitsOneSecondHoweverSlowListingsAre` and `TestASlowListingStillGivesAwayACatalogThatWasPutBack` fail without it.

**Cost.** If the catalog was put back and the listing takes over a second, commits go ahead at full speed until it ends. Before, they went ahead a second late each, and the check never ended.
