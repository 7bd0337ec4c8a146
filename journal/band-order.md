# One commit order for each band

**Status:** partly. The order stands. [lean-entries](lean-entries.md) has since thinned the entries.

## The problem

Each lane of twenty partitions had its own commit order. At the peak in three zones that is 1,000 lanes, each written 30 times a second: 30,000 keys.
A model of that load against real etcd members managed 22,200, with a p99 of 8.7 s. The transcript and the sweep also read a range for each lane.

## The choice

A band, sixteen lanes, has one order. **Every entry of the band is an entry of each of its lanes,** empty if it has no block for that one.
So positions stay dense and the newest entry tells every end. Sequencing, spills and the tables' folded positions did not change.

| Option | Why not |
|---|---|
| Lanes of 320 slots | Every array of slots changes, as do the files' runs and the routing. One lane's damaged producers would stop 320 partitions |
| A position for each lane inside the band's entry | A table's folded position would no longer name a key, so each read needs a search |
| One key for each segment | Offsets and duplicates would be decided after the commit, by every reader |

Those three were argued, not built.

## What an entry costs

`BenchmarkBandEntry` builds one at the peak's shape: 784 events, one to a batch, in all sixteen lanes. Keys are counted. The machine was busy, so the times are high.

| Producers in a lane | As sixteen entries | As one | Of which fingerprints; progress | Decoding one lane; all |
|---|---|---|---|---|
| 240 | 10.3 B an event | 8.2 | 4; 2.0 | 11 µs; 35 µs |
| 2,400 | 10.7 | 8.5 | 4; 2.3 | 18 µs; 77 µs |

So by itself this change takes 30,000 keys a second to 1,900, but 15.5 MB only to 12.3. The other 2.2 B are ends, counts, timestamps and the blocks' places.
Every entry has all 320 ends, so one with few events is larger than a lane's was.
Ten times the peak would be 123 MB a second, where the model that held had 23. **That thinning is not done.** Fingerprints should go first, into the block,
but then a new sequencer must read segments before it can judge a retry, and the sweep must keep them for it.

## Checkpoints

One transaction trims the band and writes a key for each lane. One key for the band was the other way. Keys for lanes left backups, restores and repairs as they were.
They are now compressed, since sixteen lanes with 240 spills each were about the 1 MiB of a transaction. A test holds four times as many under three quarters of that.

**A lane whose producers cannot be read must not stop the trim.** Giving them up at once would turn a passing fault of the store into a loss.
So the checkpoint goes on naming the old state, and *carries* the lane's entries since, each with its clock. Whoever loads the lane applies them.

**One PUT was a wrong guess.** At first the trimmed entries were inside the checkpoint's object. They then stayed as long as the producers did: after a run of 70 s the bucket was
5.4% larger than its table files, where 5% is allowed. They were also lost together with the spills that they could have replaced. Now they have an object of their own, so a band's
checkpoint is two PUTs, where it was 32. Repair uses them for a spill that is newer than the transcript, which acknowledgements no longer wait for.

## The upgrade

A band begins one position after its longest lane, so every folded position keeps its meaning. Unfolded entries become spills, and the producers are carried, so the pause reads none.
A band takes one PUT and one transaction, which deletes its lanes' keys. So what is left under `entry/` is what is still to do.

`bench/upgrade` ran twice, at 20,000 partitions on four cores of a busy machine. Runs from before this step had 6 and 8 s without acknowledgements.

| The machine | The step | No acknowledgements | Copying the new spills, while nodes serve | Afterwards |
|---|---|---|---|---|
| Busy | 1.6 s | About 8 s | 16 s | Caught up in 4 s; tables lagged by 20 s at most |
| Starved by other work | 4.8 s | About 13 s | 18 s | Fell ever further behind until the load ended |

Both runs broke the promises of time for streams and tables, and no other.

A needed entry that is damaged after the upgrade's backup stops the upgrade in its pause. Going on could give offsets out twice, and the remedy is a restore either way.

## Sharing a band

Whoever reads a lane reads its band's entries, so quiet tables pay for busy neighbours.

- Folding reads the band's newest entry, and passes over each table whose ends have not moved.
- A backlog whose two ends are other lanes' entries had a size of zero, and `live` cuts its tail by that. It now looks for its first block.
- A band's time runs for all its lanes. So a quiet lane's producers leave memory after six minutes, and a slow topic beside a busy one reaches `--max-backlog` as soon as that does.
- A consumer that catches up through a broker that has nothing in memory, and scrubbing, still read the band once for each lane.

**Tried and taken back: giving a topic of 320 partitions or more bands of its own.** In the planner's tests of the peak that made 65 bands for 63. With gaps between topics,
287 lanes moved when a broker with 125 left. A large topic shares only its two end bands anyway, so lanes are given out as before.

## A slower start

On a store that takes 1.5 s a request, a compactor's first round was overdue 23 s after its start, where that had been within 15 s.
The cause is probably the look at segments and claims with which a lone node now starts. That was not profiled.

## Dropping a band

If a band lost its keys while it still had lanes to give out, it would begin again at position 1. A stalled sequencer, or a restore that finds an old claim, could then mix its two lives.
So entries go only when all sixteen lanes are dead. When the last band has no topic left, the sweep first gives up its free lanes.

## Spills are read jointly

Every checkpoint of a band gives each of its lanes a spill, and each was read with a request of its own. On moto, with no compactor and a checkpoint every
eight entries, union reads timed out in two of three runs on a saturated machine. A band's spills now lie side by side, and one call reads neighbours with one request.
In one run each, the GETs of `checkpoints/` fell from 3,400 to about 1,150. Consumers and the backup's copies still read each spill by itself.
That is not enough where the machine is saturated: at a load of 240 on 32 cores, this and the previous release both timed out.
