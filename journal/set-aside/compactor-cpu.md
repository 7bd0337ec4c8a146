# What did not make compactors cheaper

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The aim** was to take a compactor from 12.7 µs an event towards its floor of 6.7. **It is missed.** All that we built gains about 2% together, and is kept only as patches.

## Where the time goes

These are the profiles of 40 compactors at the peak, on separate machines that were 95% busy, where an event took 17 µs. A floor is the least that any version has taken for that work alone, on a faster machine.
The same fold takes 3.8 to 7 µs on one core of ours, as its host is quiet or busy, so much of each gap is the host.

| Stage | Share | µs | Floor |
|---|---|---|---|
| Decompress, scan and shred | 29% | 4.9 | 2.1 |
| Fold: encode | 14% | 2.4 | 1.2 |
| Fold: decode, sum and render | 17% | 2.9 | 1.4 |
| Merge: decode and encode | 20% | 3.3 | 1.4 |
| Merge: decode and sum | 6% | 1.0 | 0.5 |
| The store's client, and the rest | 14% | 2.5 | 0.1 |

So every stage is at about twice its floor, but the last. That is system calls, the AWS SDK, and first touches of new buffers. No function of ours has over 2.5%.

## What we tried

`bench/fold` in Larkfield's mix, with old and new at the same moment on one core of a busy machine. That repeats a ratio to about 2%.

| Change, by itself | Fold | Merge |
|---|---|---|
| Guard shredded values by a CRC, so that each cell is hashed once | −2.6, −1.0, −0.6, 0 and −0.8% | |
| Add up nulls and lists without branches | +0.3, −0.7, −0.5 and −2.2% | +0.8% |
| Render runs of strings in a loop without calls, and parse headers once | +0.2, +2.1, +0.4 and +2.1% | |
| Copy short values in three moves | −0.4% | |
| Page groups of 200 KB, which stay in the cache | Rendering −7%, and all +44% | |
| Look for zstd's matches only where values begin | −2.1 and −0.5% | −7.1 and −6.3%; 0.8% fewer bytes |
| That, with values' prefixes too | −0.3% | −7.1%; 1.4% fewer bytes |
| **The first three and the last together** | **−0.3, −0.7 and −2.1%** | **−4.0, −8.1 and −3.9%** |

[The first three](compactor-cpu-small.patch) are within the noise. [The last](compactor-cpu-repeats.patch) works, but takes 350 lines of hand-written zstd, in the only copy of every event, for 2% of a compactor. No engine has read its pages. [A faster form of it](../matching-whole-values.md) was later kept.

**Wrong guesses.** That rendering waits for memory: it is as slow in the cache. That a stage's share of a profile is what removing it gains: hashing cells was 5%, and its cheap replacement left 1.
That zstd's search was most of its cost: coding the literals and the sequences is as much, and stays.

## What would

Only not merging would gain much, a quarter. [Copying pages](../merging-table-files.md) costs more in storage than it saves in cores.
Leaving unmerged what expires within minutes would flatter every benchmark, whose retention is short, and help no real cluster.

## What we kept: merges rest while folds are late

In that run rounds took 4 s at the median, and one table lagged by 41 s. A merge gave way for 5 s, and then took a whole core, on compactors that have one each.
Now it takes an eighth for as long as a band is behind. That is below the sixth that merging needs at the peak, so files gather until folding has caught up.
At first every merge rested, kept the others out meanwhile, and counted a pause of its process as work. A starved compactor under faults then merged nothing, so only those of 32 MiB or more rest.
It saves no CPU, and its effect on lag was not measured by itself.
