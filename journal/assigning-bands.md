# Which compactor takes which band

**Status:** replaced by [adjacent-bands](adjacent-bands.md).

## The problem

Each [band](file-index.md#bands) should have one owner. Two only [waste work](proposals.md), so the answer may be a hint. But a table is as late
as its latest band, so no compactor should have much more than its share. And a band that moves may have a round done twice, so few
should move when a compactor comes or goes.

## Options

Leases on bands, and a planner that stores the assignment as [the brokers' does](routing-in-runs.md), were not built. Both add writes and states
to the catalog for something that each compactor can work out from two lists: who is alive, and each band's bytes a second.

That leaves the choice of a function. The last of these four was in the first compactor (420c31d). The others were written later, for this
comparison alone: `TestOtherWaysToAssign`, in c1a8d63 and since removed. It runs the functions and no cluster, on 63 bands as Larkfield has. In the
skewed case two bands weigh 30 times as much as the rest, and one 10 times.

| With 4 / 10 / 40 compactors | Busiest over the mean, even bands | The same, skewed | Bands that move needlessly when one leaves |
|---|---|---|---|
| Band modulo the number of compactors | 1.02 / 1.11 / 1.27 | 1.66 / 2.69 / 9.54 | 31 / 52 / 42 |
| Heaviest band first, to the least loaded | 1.02 / 1.11 / 1.27 | 1.02 / 2.31 / 9.23 | 31 / 52 / 42 |
| Rendezvous hashing | 1.14 / 1.59 / 2.54 | 1.66 / 2.69 / 9.54 | 0 / 0 / 0 |
| **Rendezvous hashing with bounded loads** | 1.14 / 1.11 / 1.27 | 1.23 / 2.31 / 9.23 | 0 / 1.6 / 1.1 |

The last column is for even bands. It counts those whose owner stayed, as a mean over who leaves; the most for the last row was four.

## The choice

Bounded loads. A band goes to the first compactor in its own order of preference that has room, up to about 1.15 times the mean. With ten or
forty compactors that balances as well as the greedy way, and moves almost as little as plain hashing. With four it gives up some balance.

No function helps with 2.31 and 9.23: that is one heavy band alone on its compactor. A band can use all of a machine's cores, but not two machines.

A table is committed by the owner of its first band, so a small table is committed where it is folded, and need not wait for a poll. A weight is
published only once it has changed 1.6 times, since each new one may move bands. Neither that number nor 1.15 was varied.

On real processes, forty compactors had one to three bands each ([fold-pace.md](fold-pace.md#forty-compactors)).

## What went wrong

A band's weight was what had been folded in the last 30 s. On compactors that were short of CPU a slow round therefore made its band look idle,
which moved bands, which cancelled the rounds. One weight went 8, 0, 13, 6, 0 MB/s, and the tables did not catch up ([bugs-found.md](bugs-found.md)).
Since ea7bb5d a band that is behind can only get heavier.

## Moving without a pause

In two runs with 40 compactors the worst table lag, 11.3 and 13.9 s, came between the 30th and the 40th second; otherwise it was mostly 7 to 10. That is when the first weights are
published, one compactor after another. Each moves some bands, so a band could lose several rounds in a row. And a table's new committer waited a full 3 s after it first looked.

We played it in virtual time: 40 compactors, 61 weights within 3 s, uploads of over a second, and 24 seeds. Before the weights the lag was 7 s.

| Worst lag, s | Median of the seeds | Worst |
|---|---|---|
| As it was | 10.25 | 11.5 |
| The new committer counts from the poll in which it saw the last commit's revision | 9.75 | 11.0 |
| **And a band that moves gets 2.5 s to finish its round** (669ca7e) | 8.25 | 9.5 |
| As it was, if all weights came at once | 9.0 | 10.75 |
| Both changes, if all weights came at once | 8.0 | 8.5 |

We had expected the committer to be most of it. Gathering the weights would add little now, and compactors that took them up at different moments would leave a band with no owner, so it was not built.
On real processes (24 compactors, 12,000 partitions, a busy machine) the lag rose from 6.5 s to 7.8 and 10.6 before, and to 7.9 and 7.6 after.

## Rounds that outlast their band's stay

With the race detector and 1.5 of the 4.2 cores that it usually takes, `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` saw no merge, and its bucket did not shrink in time.
We first suspected that merges waited behind folds, and that backups had grown. But tables were 134 s behind, with a retention of 20 s, so files expired as they arrived. And the backups' size was reached only once in the test's two minutes of looking, while they shrink only after 30 s of quiet.

With 2.3 cores the same nodes passed. On three crowded cores they failed again, and the metrics showed more. One compactor spent 93 s in three rounds and uploaded no file. Rounds took 9 to 43 s, kills and pauses moved the bands about every 10 s, and a moved band's round had 2.5 s to finish.

Now that round goes on for up to a minute, and a band that comes back takes it up again. If one of the compactor's own bands is behind, the round still gets only 2.5 s, so a fleet that is overloaded does no more work twice than before.
In `TestABandThatKeepsMovingIsFoldedThoughItsRoundsAreLong`, rounds take 25 s and the band moves every 10 s. Before, nothing was folded in a minute.

The cost is that a compactor with time to spare, an avoided one too, may spend a minute's cores and memory on a round that the new owner wins.
The gain on real processes is not measured. It adds no cores, so the test of expiry can still fail on a machine that is as short of them.
