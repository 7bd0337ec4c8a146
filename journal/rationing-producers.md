# A lane with too many producers in memory rations new ones

**Status:** stands.

**The bug that led to it.** W8: made-up producer ids grew a lane's state without a bound.

**How it showed.** One connection took a broker of 512 MiB to 801, and a new broker that wrote only the lane's other topic to 704.

**Cause.** Producers leave memory only after minutes. `--max-new-producers` slows a user, but not an open cluster's clients, and is not tied to memory.

**Fix.** A lane with over 100,000 producers in memory is rationed (`state/lane/ration.go`): its crowded partitions take 16 more in each commit, and tell the rest to try again.
The bound falls to 2,048 while all of a broker's lanes take over an eighth of its memory. The ration is not zero, since only a lane that commits lets producers go.
Runs of idle producers are no longer merged beyond 100,000, which bounds what a checkpoint or a recall decodes at once. Played again, the new broker's peak was 101 MiB.

**Tests.** `TestMadeUpProducersAreSlowedAndTheirLanesOtherTopicIsNot`, `TestRunsOfIdleProducersAreNotMergedWithoutEnd`.

**Cost.** A new producer of a flooded partition competes with the flood. A commit to a rationed lane counts its producers. A flood that lasts a day leaves hundreds of runs in the store.

## Many lanes

Spread over a topic of 50,000 partitions, the same flood took a broker of 512 MiB past 768 within a minute. Each of 2,500 lanes had its own 2,048 producers and its own ration. And a lane was
counted only before a commit, so one that was flooded once was never counted.

Lanes are now counted after each write too. Once producers take a quarter of a broker's memory, a lane may have 64, and all fuller lanes share one rate, of about 1,800 a second with the default memory.
Played again for 100 s, 585,000 of 15 million were let in, and the peak was 507 MiB. `TestMadeUpProducersAreBoundedHoweverManyLanesTheyWrite` shows both.

**Cost.** During such a flood, a new producer of any lane that has 64 competes with it, whatever its topic.

Every commit of a full lane used up a turn of that rate, so after a flood the producers that were under way kept new ones out.
Now only a commit with a newcomer does (`TestProducersThatAreUnderWayLeaveTheTrickleToNewOnes`).

## Lanes that were flooded in turn

A lane that leaves memory, or a restart, makes room for flooding the next. Its producers are not idle by its own clock, so they all come back when it is written again.
With 3.6 million in 600 lanes, one write to each took a broker of 512 MiB to 667.

A lane now estimates its producers before it loads them. Once they would take over a quarter of the broker's memory, one that has more than 128 is only a *visitor* (`stream/ingest/visit.go`).
Visitors share a thirty-second of the memory, and drop their state after one write, or after a checkpoint if that is due. With the same lanes the peak was 448 MiB, and every write was taken.

**Tests.** `TestLanesThatWereFloodedInTurnFitInMemoryTogether`, `TestLanesThatDoNotFitTogetherAreAllWrittenAndKnowTheirProducers`.

**Cost.** A visitor reads its state again for each commit. Writing all 600 lanes once more took 0.9 to 1.3 s, where it had taken 0.7 to 0.8. No format changes.

An ordinary producer that writes all 20 partitions of a lane is estimated as 20. So when a broker takes over many crowded lanes at once, some wait their turn though all fit, and then stay.
In virtual time, 128 lanes of 50 such producers got their first answers in 107 ms with room for 131,000, in 230 ms with room for 43,000, and in 788 ms with room for 20,000. None was refused.

## Producers that write every partition

**How it showed.** Such a flood over 50 lanes took a broker of 512 MiB to 848 in a minute.

**Cause.** A producer counted as 256 bytes, but takes about 2,000 if it writes all 20 partitions of its lane. And once it was let in, nothing rationed it.

**Fix.** Each further partition counts as half a producer. Once producers take a quarter of the broker's memory, a start in another partition is rationed like a new producer.
Runs of idle producers are not merged beyond 4 MiB. Played again for 76 s, the flood took the broker to 427 MiB.

A producer could still grow tenfold by resuming in its other partitions, since the place for each was made before the ration was asked. Those places are now rationed too.

**Tests.** `TestMadeUpProducersThatWriteEveryPartitionFitInMemory`, `TestMadeUpProducersCannotGrowByResuming`, `TestMadeUpProducersCannotGrowOnceTheyAreLetIn` and `TestRealProducersThatWriteEveryPartitionAreNotSlowed`.

**Cost.** Real producers are slowed too, beyond about five million pairs of a producer and a partition on a broker with the default memory. If each of Larkfield's 600 wrote all 20,000 partitions,
that would need three such writers, or more memory. No format changes.
