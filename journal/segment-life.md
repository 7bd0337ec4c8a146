# A segment is committed within 60 generations or never

**Status:** stands.

**The bug that led to it.** Without compactors, a short outage of the catalog became a long one.

**Found by** reasoning about [rolling forward](eras.md). It lists `log/` and reads each trailer above the horizon, and only compactors move that. After three hours at 1,000 PUTs a second, the listing alone would take 17 minutes.

| Option | Verdict |
|---|---|
| Brokers raise the horizon | Argued. Union reads would fold their long tails again each time that it passed, and nobody would delete the files |
| Skip segments by their age in the store | Argued. A paused sequencer can commit one at any time |
| **A bound for segments alone** | Chosen |

**Fix.** A sequencer's commit compares the generation too: its segments must be of the last 60. While a compactor runs, the horizon is the stricter.
A catalog that was put back has a generation that every lost commit met, so rolling forward starts 60 below it. When no generation has ended for half a minute or more, a broker ends one every 2 s.
A listing that has passed 5,000 older segments goes by prefixes instead.

**Cost.** One more comparison in each commit. Without compactors, two minutes of segments are read, and idle groups now go on ageing.

**Tests.** `TestRollingForwardWithoutCompactorsSkipsTheSegmentsThatImagesCover`, `TestAnOldSegmentIsRefusedThoughTheHorizonStandsStill`, `TestBrokersKeepTimeOnlyWhileNobodyElseDoesAndNeverHurryIt` and `TestAListingPassesOverManyOldSegmentsAndMissesNoOther`.
