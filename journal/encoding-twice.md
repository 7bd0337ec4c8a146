# Rows are still encoded twice, and folded files are only a little lighter

**Status:** stands.

**Problem.** A compactor took 14 µs an event at the peak, and the aim was 10, and then 7. A merge decodes and encodes every row again. Bytes kept and SQL could get 5% worse, and the guard no weaker.
**The aim is missed.** The only way that comes near it breaks those bounds, and makes the replay of one partition far dearer. With this entry's choice and [adjacent bands](assigning-bands.md), a run at the peak took 13.4 µs.

## The options

Four clusters at the same moment on 32 quiet cores, each with two brokers, one compactor and 120,000 events/s for 55 s. Six runs, with the cores dealt round, and no violation. Events were kept for 60 s, so a merge had some six folds.

| Folded files | Merge | Compactor, µs an event | Mean | Store, µs | Table bytes an event | All bytes stored | Code |
|---|---|---|---|---|---|---|---|
| As before | Moves values | 17.1, 15.0, 15.3, 15.1, 15.0, 15.2 | 15.4 | 3.4 | 125 | 427 | |
| **Light: without the compression that gains least** | Moves values | 16.6, 14.9, 15.1, 14.4, 14.2, 15.1 | 15.1 | 3.5 | 126 | 451 | 085ae43c, and then bbaa073c |
| Nearly all pages stored as they are | Moves values | 16.4, 13.9, 14.4, 13.7, 14.1, 14.2 | 14.5 | 3.7 | 137 | 563 | cc0dc7bf |
| As before | Copies row groups | 12.6, 11.3, 11.6, 11.6, 11.5, 11.4 | 11.7 | 3.6 | 135 | 440 | 13d1707d |

**Copying** keeps the order of the folds, so we also widened those. Five million `app_events`, at 75 a second in each partition; one run on a quiet machine (869b158e).
DuckDB read a local file with two threads, so its times leave out a request for each column of each row group. They are medians of five, in ms.

| | Merge, µs | Bytes an event | Row groups | One partition: bytes, µs an event | Group by; p99; distinct keys; one partition |
|---|---|---|---|---|---|
| **Moving values**, of 84 folds | 3.8 | 117 | 5 | 168, 1.4 | 46; 122; 277; 21 |
| Copying folds of 2.5 s | 0.15 | 142 | 84 | 3,708, 15.2 | 68; 160; 469; 50 |
| Copying folds of 5 s | 0.15 | 129 | 42 | 3,294, 14.3 | 49; 120; 386; 29 |
| Copying folds of eight bands and 5 s | 0.11 | 119 | 5 | 2,759, 10.8 | 48; 129; 396; 39 |

**Wrong guess:** that wide folds could not come near in bytes. But those are other events, of eight times the partitions, and we did not merge them the usual way to compare.
They still fail the bound on SQL where keys or partitions matter, by 43 and 86%. One partition replays for sixteen times the bytes, and a fold of 5 s would take half of the lag that tables may have.

**Stored pages** save a µs, and the store takes a third of that back. Folded files are 1.8 times as large, which the newest queries, replays and the network all pay for. A merge holds its inputs, so its files would shrink from 600 MiB to about 340.

**The choice** changes no format and no policy, and merged files are the same, byte for byte. A fold codes a page only if that saves 30%, where a merge asks for 6, and a Writer keeps what it has learnt of each column for 32 page groups, across files.
The runs above also demanded 45% of zstd's search. That made `order_events` larger than its raw values, since a sample of 2 KiB misses distant repeats, so it was taken back.

Two prices explain it. At the peak a byte that is kept for a week costs what 300 ns of CPU does, so a merge should compress all it can. A byte of a folded file costs about 3 ns to upload, compare and fetch,
and each step of compression that we left out saved about 8 ns for a byte. Both prices are estimates.

| Folded files, in `bench/fold` on a busy machine | Fold | Merge | Bytes, folded |
|---|---|---|---|
| Only keeping habits across files | −1.7% | −1.4% | 143 → 144 |
| Only storing all pages of numbers and indexes | −3.0% | −3.0% | 149 |
| Only searching where that halves a page | −2.0% | −1.8% | 150 |
| Those three, and dictionaries only for four values to each distinct one | −11% | −2% | 182 |
| Little Huffman coding, little search, and few dictionaries | −14%; −14% | −9%; −3% | 260 |
| Nothing compressed | −18% | −12% | 366 |

## Small changes

Each by itself, in turn with the code without it on the same core of a quiet machine. Larkfield's mix ran six times. The other topics are `BenchmarkTraffic`'s, once or twice, and repeat to about 5%.

| Change | Larkfield's fold | Its merge | Other topics | |
|---|---|---|---|---|
| Light files | −2.2 to −4.4%, and 0.8% fewer bytes | −2.2 to +1.6% | Folds −16 to +3%; **up to 13% more bytes** until they are merged | Kept |
| Copy the plain stretches of escaped strings whole | Measured with the row above | | Large text: fold −47% | Kept |
| Pass absent members by a compact list | −2.3 to +0.6% | | 30 of 2,000 fields: fold −33 and −34% | Kept |
| The short way for members beyond the 96th column | −1.0 to +2.2% | | 400 fields: fold −13% twice | Kept |
| Walk an event's headers once | −4.4 to +0.5% | | | Kept |
| Cut a merge's spans without counting what is known | | −3.0 to +0.3% | Thin partitions and 400 fields: merge −3 to −6% | Kept |
| The placed sum without branches, and a list's keys once | −1.0 to +2.7% | −0.1 to +1.9% | 30 of 2,000 fields: merge −5% | Not kept: 2d713e59 |

Together that is about 5% of a fold of Larkfield's, and 1% of a merge. What other topics cost then, in µs an event, at the speed of that machine, where Larkfield took 6 and 4:

| Topic | Fold | Merge | |
|---|---|---|---|
| 30 of 2,000 fields | 30 | 21 | **The worst gap left:** every absent field costs a level in each stage |
| 400 fields | 84 | 65 | |
| 200 KB of text; of random bytes | 2,100; 1,200 | 2,400; 2,700 | The merge compresses again for nothing, and [decoded twice](merge-windows.md) |
| Ten events a fold | 66 | 19 | Under a ms for a file |
| Two events for each partition and fold | 10 | 5 | |
| Three keys; a key for each event | 4.4; 5.8 | 2.1; 2.9 | Busy keys cost nothing more |

The planted flips in a fold and a merge, and the wrong shape, are still caught. `TestABitThatFlipsInAnyColumnFailsALightFile` is the old test of flips, on a Writer with habits.

## What failed

- **A dictionary for keys in more pages** (462c7391). A page that would repeat a string of its chunk's dictionary gets zstd's search, which is 29% of a merge, and so did the next 31. Keys repeat only within a partition,
  so we lifted that bar where the partition ends, and cut page groups to split fewer. Merges took the same time, and files grew from 122 to 124 bytes. With no bar at all they grew to 134, and merges took 3% longer.
  **Wrong guess:** that a dictionary beats a search. Where half of the values are distinct, it does not.
- **Copying coded pages of random ids through a merge** was not built. By timing each column, those are a tenth of a merge. The costly ones are keys, headers and tags, which gain from being sorted.
- **Copying only where events are kept briefly** was not built. It would flatter every benchmark of ours, and help no cluster that keeps a week.

## What is left

Eight compactors' profiles at the peak, with a retention of 90 s:

| Stage | Share | µs of 13.4 | Floor |
|---|---|---|---|
| Decompress and scan segments | 7% | 0.9 | 0.45 |
| Shred, Tarn's own columns, and the sums of what comes in | 23% | 3.1 | 2.2 |
| Fold: encode and compress | 15% | 2.0 | 1.8 |
| Fold: read back, and render | 16% | 2.2 | 2.0 |
| Merge | 17% | 2.3 | 0.2, by copying |
| Copying the catalog's entries to the bucket | 4% | 0.5 | 0.1 |
| The store's client, commits, the runtime and the rest | 18% | 2.4 | 0.35 |

So even without merges that run would have taken 11.1 µs. The last two rows are furthest from their floors.
