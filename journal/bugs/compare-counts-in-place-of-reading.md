# `tarn compare` said "complete" while events were missing, or a group would skip some

**Who found it.** Independent testing of the operator's tools, with a real Kafka and MirrorMaker.

**How it showed.** A topic was made anew on Kafka while MirrorMaker was stopped. It resumed at its stored offset, and 100 of 150 events never came.
And a group was rewound in a compacted topic, where on Tarn it would have skipped live keys. The command passed both.

**Cause.** Where the ends did not tell, it set the count of Kafka's events against that of Tarn's offsets. Anything extra on Tarn hid as much that was missing:
the earlier topic's events, superseded events, or MirrorMaker's repeats.

**Fix.** One rule for partitions and groups: each event that a reader would get on Kafka must be found on Tarn, in that order, with its key, value, headers and timestamp.
Only what the old topic's own settings let expire or compact away may be absent. The whole reading begins once nothing else differs, so waiting for MirrorMaker stays cheap.
Since it can take long, it follows leaders and retention, and ends by checking that the old cluster has stood still.

**Options that were only argued.**

| Option | Why not |
|---|---|
| Find just the oldest event on Tarn, and trust MirrorMaker from there | A topic that is filled again from its source begins with the same event. Holes of an early compaction are in the middle |
| Translate offsets by MirrorMaker's own records | They outlive a topic, as its progress does |
| Remember in a file what an earlier run has read | Tarn can lose it afterwards, and a stale file would be one more way to a false "complete" |

**Cost.** This reverses [an earlier choice](../compare-before-switching.md): the run that passes reads both clusters whole, while the producers are stopped.
A million events of 400 bytes took 1.3 to 1.5 s in three runs, with Kafka, Tarn and the command on five cores of one machine. A network or a real store will be slower.
A compacted partition is read three times on Kafka and twice on Tarn, with up to three map entries for each key, for 32 partitions at once. Every run reads each group's backlog.
Events that only Tarn has are no difference, unless a group would read them, or they bring back a deleted key.

**Test.** `TestCompareCallsACopyCompleteOnlyIfItIs` and its neighbours, in `internal/cli/client`.
