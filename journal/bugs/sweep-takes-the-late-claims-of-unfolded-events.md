# The sweep took the late claims of unfolded events (narrowed)

**Who found it.** The author of [an earlier fix](restore-from-a-file-skips-a-terms-last-events.md), as what that left.

**How it showed.** A sequencer passed a slow writer beside a table that lagged. A minute later the catalog and all images were lost, and a restore from a file made a hole of both writers' events.

**Cause.** Their order was in late claims, whose segments no entry names. So the sweep took those at the horizon.

**Fix.** Such a segment has `-late` in its name, and stays while an unfolded segment is up to 60 generations older, or 10 newer. Reading trailers instead would be exact, for a GET of every swept segment while any table lags.

**Tests.** `TestARestoreFromAnOldFileKeepsTheEventsOfASlowWriter` and `TestLateClaimsAreSweptOnceTheirEventsAreFolded`.

**Cost.** Some small objects stay for as long as a table lags.

**What remains.** A term's last two claims, if the next term's first is swept: `TestARestoreFromAnOldFileKeepsATermsLastTwoSegments`.
A restore could now infer from the absence of late claims that they were not cut. But one lost object would then swap two events' offsets in silence, where today both are salvaged.
Left to try: each new term could store the last claim before it, as proof of its commit.

## Events of level 4

Their claims do not say what was committed, and that level's sweep has had their late claims. Only the catalog and its images know their order.

| Option | Verdict |
|---|---|
| The upgrade ends only once they are folded | A stuck table would keep it open for ever, and the events are no safer meanwhile |
| Record only how far each term was committed | The claims that this would prove are swept |
| **The upgrade stores the entries that tables lack, under `restores/unfolded/`** | Chosen, and the only one built. It runs after the pause |

**A wrong guess.** Adding those entries seemed enough. But a block that an entry names is no rival, so the cut claims now looked uncontested, and were taken: two events swapped offsets, and one came twice. A restore now takes no unproven claim for offsets that the record has settled.

**Cost.** One read of the tables' backlog, and objects of that size, without events, which nothing deletes.

**What remains.** A bucket that loses catalog and images before any upgrade: both orders leave the same objects.

**Tests.** `TestARestoreFromAnOldFileKeepsASlowWritersEventsOfLevel4` and `TestTheOrderThatAMigrationRecordsHasSpillsAndOutlivesFoldsAndRestores`.
