# W8: made-up producer ids grew a lane's state without a bound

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

**What stays open.** A lane that has been quiet for two minutes leaves memory, which makes room for flooding the next. Its producers are not idle by its own clock, so they all come back when it is written again.
A client that floods lanes in turn, and then writes them all, gains a quarter of the broker's memory every two minutes. `TestLanesThatWereFloodedInTurnFitInMemoryTogether` shows it.
Dropping a lane's state after each write would not help when they are written at once; loads would have to claim their memory first. Neither was built.
