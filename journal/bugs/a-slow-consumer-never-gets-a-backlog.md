# A slow consumer never got one partition's backlog

**Who found it.** Independent testing of the fix for waiting fetches. The release before had it too.

**How it showed.** Java's consumer, with its defaults, spent 12 s on each batch. One partition had a few new events a second, and another had 100 that were 40 s old. After 140 s it had none of the 100, and no error.

**Cause.** A fetch was answered as soon as any partition had enough. For the other it had only asked for a plan, which the next fetch was to use. But a plan lasts 10 s unused, and a claim on a block 3 s. So every fetch began again.

**Options.** The first three were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Keep plans and claims for longer | It only moves the threshold, and takes memory |
| Let every fetch wait for all its partitions | A prompt consumer's new events would wait for the store whenever another partition replays |
| Remember each partition that was left empty | The same cost at every second fetch, and state for each partition |

**Fix.** The connection tells the reader how long ago its last fetch ended. After 2 s or more, the fetch waits until each partition that is loading has something, for at most `loadPatience`. What the others have is set aside meanwhile, as in any wait.

**Cost.** Such a consumer's fetch takes as long as its slowest first load, and at most 2 s. One that comes back sooner sees no change.

**What stays.** A connection's first fetch does not wait so. Nor does one in which a partition has an error, or for which there is no room to set aside.

**Tests.** `TestOnlyASlowConsumerWaitsForABacklogBesideNewEvents` and `TestReaderIsToldHowLongAConsumerWasAway`.
