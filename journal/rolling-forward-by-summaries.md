# Links summarize claims, so a roll-forward reads few trailers

**Status:** stands.

## The problem

After a loss of power at the peak, rolling forward took 20 to 34 s. One node read the trailer of every segment that could still be committed: a minute's worth, some 45,000, at 64 KiB each.
Nearly all had only claims that the catalog had. But [a slow writer's claim may be in the oldest](one-run.md), and nothing told which.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Give segments less than a minute to be committed | It fails writes just when the cluster is overloaded |
| Read the newest first, and stop once every band goes on no further | No segment shows that an older one lacks the next claim |
| Put an index at each trailer's end | Fewer bytes, but as many requests |
| Share the reads among the nodes | It needs another protocol, at the moment when nodes are least able |
| Each broker vouches for its own segments, in its word | The reads would wait for the words, and a dead broker has none |
| Each writer tells the catalog which of its segments are settled | More commits, and the writer must follow every band that it has written to |
| **Each link says how far the claims of the segments before it reach** | |

## The choice

A busy writer stores a [link](chains.md) every 5 s, and a roll-forward reads them all anyway. The link now has the numbers of the segments stored since the last, with their highest era, and their highest position in each band.
That is a fact about objects which never change, so it holds whatever became of the catalog. If the catalog's heads are at or beyond it, those trailers have no claim that the rule would look at.

- A segment that is in no summary is read. So a lost link, a dead writer or an earlier release costs only requests.
- The summary is made from the bytes that were stored, and not from what the writer meant to store.
- A late claim needs its blocks to be seen, so the segment that it names is read in any case.
- The newest 1,024 are read during the walk, as before. A small cluster pays no further round trip.
- A restore still reads every trailer.

It costs no request, and a few hundred bytes in a link. `TestSummariesSpareTrailersAndChangeNoResult` holds the result against that of reading everything.

## What it gains

`TestAFleetWritesOnAfterARestartOfTheCatalog` with 200 brokers that all write, in simulated time, once. Of 48,611 objects in `log/`, the roll-forward read about 2,300 trailers.

**The time hardly changed: 9.7 s, against 10.0 s in [an earlier run](one-run.md) on other code.** That was the wrong guess. Simulated time has no processors and no links, and those were the limit at the peak.
There the trailers had been hidden behind the walk, whose 17,000 probes took 3.5 s at 512 at a time. It now makes 1,024. The gain at the peak is by arithmetic: about 150 MB in place of 2.9 GB, and a twentieth of the decoding. It has not been run.

## What a node does as it joins again

A trace of the same test with six brokers showed some 22 round trips to the store in a row, and little else. Each row includes those above it, and has ten runs.

| Change | Median, s | Range |
|---|---|---|
| With summaries | 3.80 | 3.50 to 4.06 |
| A transcript's turn from before the restart is taken at once, and not after 600 ms | 3.69 | 3.21 to 3.99 |
| The marks are listed once, and catalog and bucket are checked side by side | 3.37 | 3.09 to 3.57 |
| The roll-forward's image is stored while words and statements are awaited | 3.04 | 2.86 to 3.31 |
| A broker joins while its old clients hang up. Simulated ones do so at once. This was dropped later | 3.13 | 2.81 to 3.86 |

The first change gains less than its 600 ms, and no more than the noise. The new holder's image of keys waits for its chain to be registered, and all nodes then number a stamp at once.

On real processes, `TestAllNodesComeBackAfterARestartAndAPutBackOfThreeMembers` gave these times until writes had caught up. They are of all changes together, in three alternate runs of each build, which were cut off before their final checks.

| Brokers, cores | Before: median, range, restarts | After |
|---|---|---|
| 4, 4 | 4.9 s, 4.4 to 6.5, 22 | 4.0 s, 3.4 to 5.5, 27 |
| 190, 20 | 10.3 s, 7.8 to 11.6, 15 | 8.4 s, 7.8 to 9.7, 18 |

**Level 5's 2.2 s is not reached.** And with 190 brokers a few leave the old run 2 to 5 s after the others, with either build. The roll-forward now begins sooner, so it gave up on some living broker's word
in nearly every restart, where it had in about half. Those brokers still check the new era, and seal it if they must, but later.
That wait is now on the critical path, and why those brokers are late is not known. The store's tail is an unlikely cause, since their requests are hedged.
[Living brokers now have longer](catalog-outages.md#a-living-brokers-word).

## What is left

- **A dead broker still adds up to about 2 s.** Its 3 s count from the roll-forward's start, and now overlap all of that but the reading of the statements. To count them from earlier would shorten the time that a living broker has.
- Each node still checks the catalog twice, with its old parts and its new ones: 26 requests each time. The second is no longer on the critical path.
- The walk makes 85 requests for each writer, and the listing still names every segment of the last minute, twice.
