# Compaction from the one copy

**Status:** stands.

**Problem.** Connect, MirrorMaker 2 and Streams stopped at `cleanup.policy=compact`. The table's files are the stream's only copy, so a row that is dropped by mistake cannot be rebuilt.

## Options

Only the chosen ones were built. The others were rejected by reasoning, and have no figures.

| Question | Rejected | Chosen |
|---|---|---|
| How rows go | Position deletes free no space. A second store is a second copy | A merge that leaves rows out |
| The map of keys | Hashes, as in Kafka: a collision loses a key | The keys' bytes, from rows that have passed their sums |
| Keys that do not fit | A shorter dirty part rewrites every clean file for each part | Rounds over partitions and hashes fill one bit a row; then each file is written once |
| When a tombstone may go | A date on its file: joining files would renew it for ever. A date set by the commit: a paused commit makes it early | Up to eight marks of offsets for each chain, dated after the pass's files are seen to be committed |
| A slow topic's files | One for each hour is 8,760 a year | A second, unpartitioned spec, only in tables that need it |
| Filtering many small files | A filter inside the merge would have to take its sums apart | Filter each, then merge. Rows of small files are written twice |

## Figures

`tarn load --workload compacted --scale 1`: 10M keys in 32 partitions, 50,000 updates a second, 1% of them tombstones that are kept for a minute. One broker, one compactor, the `standard` store and the load shared three cores. One run each.

| Keys | Updates for | Compactor's limit | Its peak | Live data | Peak of the current files |
|---|---|---|---|---|---|
| Even | 520 s | 2,816 MiB | 2,170 MiB | 337 MB | 733 MB, 2.17 times |
| Hot, by Zipf's law | 240 s | 1,024 MiB | 858 MiB | 285 MB | 607 MB, 2.13 times |

The hot run shared its cores with tests, and its updates ended about a minute before its large pass did. Had they gone on, the peak would have been about 2.5 times, by estimate.

With even keys a pass over 20M rows took about 60 s, in every 210. The compactor used 0.45 cores, of which folding took 0.15. All 112 commits were within 15 s. The 9.9M live events were replayed in 15 s.

A search that overflows its map begins again with half the keys, so a pass whose keys just fail to fit takes three rounds. Searches render every row, though those of clean files need only their keys.

## What the design had missed

- A broker kept a quiet lane's last entry, and a plan that was in use, without limit. It could serve a deleted value after the tombstone had gone. For compacted topics neither is now used beyond 10 s.
- A repair rebuilds a file from older ones, which have the deleted values. It now leaves out rows for which a source has a later tombstone, and the chain is compacted again. That relies on the tombstone's object being swept no sooner than the value's, which the files that a restore keeps can break.
- Counting each hole in a `hole.Counts` interned a value for each row. Writers now tally them. The gain was not measured by itself.
- The checker first called every repeated event a violation. With damage, seed 114 of the simulation accepts a loss of producers' state, after which promise 78 allows that. It now makes the exception that the other checker does.
