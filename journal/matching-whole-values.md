# Strings are matched value by value, and merges stay by rows

**Status:** stands.

**Problem.** Of a compactor's 11.7 µs an event, encoding pages took 28%, decoding them 10%, and merges 24% with their share of both. The aim was a third off, with bytes kept, SQL and replay within 5%.
**It is missed:** a merge takes 18% less, and a fold 9% less. Larkfield's merged files are 5% smaller.

## Where the time went

zstd's encoder was 14% of a compactor, and its search 70% of that. So we timed each column, in a merge of four folds.

| Column | Values an event | ns an event, before → after | Bytes an event |
|---|---|---|---|
| Headers' values: a random id, and two that repeat | 3 | 374 → 130 | 19.4 → 18.7 |
| The key, and the field that has it too; each | 1 | 271 → 90 | 11.9 → 10.7 |
| `service_calls`' tags | 4.5 | 761 → 345 | 38.6 → 38.2 |
| `driver_positions`' key, which had a dictionary | 1 | 367 → 71 | 8.4 → 8.4 |
| An id that never repeats | 1 | 67 → 53 | 18.5 |
| Prose, which still has the search | 5 | 788 → 607 | 34.8 → 34.9 |

Those are single runs on a machine whose speed varied by half, as the last two rows show. But five of 40 columns took over half of the time, and all for one reason: they mix values that repeat with some that never do.
Either they [may have no dictionary](page-groups.md), or one in which most values come once.

**How often a row is merged.** In the benchmark 0.6 to 0.85 times, by the bytes written, since its last files expire first. With a long retention a busy band's rows are merged once, and a small table's [at most twice](merge-policy.md).
So wider folds cannot save a merge: that one is what sorts rows by partition.

## What each change gains

`BenchmarkMix` in `bench/fold`, with `-partitions 800`. Old and new ran at the same moment on one core, on each of three cores. Their speeds differ up to twofold, and a ratio repeats to about 1%. A fold's figure includes shredding and rendering.

| Change, by itself | Fold, % | Merge of four, % | Bytes an event: folded, merged | |
|---|---|---|---|---|
| **Match whole values,** and give no dictionary to strings of which a third are distinct | −7.4, −7.4, −3.8 | −17.8, −12.8, −18.1 | 138.2 → 129.5, 128.0 → 122.3 | Kept |
| A merge gathers all columns in one vector | | −1.7, −1.3, −1.5 | | Kept |
| Look among the chunk's shared values first, with no Go map and no renumbering | −0.1, 0, −2.0 | −3.7, −1.7, −0.5 | 129.6, 122.0 | Kept |
| A light file searches only where that saves 20% of the page | −2.2, −2.3, −1.8 | | 133.2 | Kept |
| Huffman-code small alphabets two symbols at a time | −0.9, −1.4, −1.4 | −3.7, −1.2, −3.2 | | Kept |
| Make room for a merge's largest chunk at once | | −1.7, −2.6, −3.3 | | Kept |
| The search only where it saves 30% | −1.8, −2.3, −3.5 | −0.7, +0.9, +1.3 | 135.1 | No better than 20 |
| Whole values without their prefixes | | | `service_calls` folded 129 → 137, and its merge goes back to the search | No |
| A direct-mapped table before the dictionary's | −0.4, −0.1, −0.2 | +2.7, +1.7, +2.3 | | No |
| Decode a chunk's shared values once for all its page groups | −0.1, −0.2, +0.2 | +0.3, −2.5, −1.8 | | Not worth 60 lines |
| A light page must save 4 KiB to be coded | −0.6, +0.3, −0.5 | +1.4, −0.9, −2.5 | 134.7 | No |
| Half the slots for whole values | −0.5, +0.4, −0.5 | −3.1, +0.9, +1.5 | | No |

The first is [an earlier idea](set-aside/compactor-cpu.md), which gained 7% of a merge and was set aside. This form hashes three words of a value in line, joins neighbours that repeat together into one match,
writes sequences from tables, and also replaces the large dictionaries. It is 500 lines of hand-written zstd, because the library takes no matches from its caller.
A trial on 8 KiB still gives a column to the search where that gains enough. Every page is read back by the library's decoder, and is one frame with one checksum, since some readers take no more.

**Independent testing found merged files up to three times as large,** and columns that PyIceberg no longer read as categorical. **Wrong guess:** that a page of mostly distinct strings has no use for a dictionary.
Where events are large a page has few rows, and its 1,200 ids are all that later pages have. So values that can be shared keep their dictionary. Counters had grown by a fifth, and prose after some ids by half:
the trial now takes four parts of a page, and a kept file gets the search if that gains 5%, or if little is left of the text. That gave back about a third of the gain in merges.

| All together, with that | Before | After | Bytes an event |
|---|---|---|---|
| Fold, ns an event | 7,484, 5,327, 7,427 | 6,849, 4,708, 6,846 | 138.2 → 133.6 |
| Merge of four | 3,152, 2,927, 3,554 | 2,537, 2,438, 2,936 | 128.0 → 121.2 |

The figures that follow are from before that fix.

**On real processes,** two clusters at once on four cores, with `json-only` at 37,500 events/s for 40 s: a compactor took 0.44, 0.44 and 0.43 cores before, and 0.38, 0.39 and 0.40 after. Tables had 118 bytes an event, and then 112.
Every answer was right; one run of the new code was late in the stream. With Larkfield's 54 topics at 30,000 events/s there was **no gain that we could tell:** 0.50, 0.48 and 0.50 against 0.51, 0.43 and 0.49.
At that rate small tables and upkeep are much of a compactor, and the new code happened to merge twice the bytes in two of those pairs.

**What it costs.** On merged files of 80 folds and on folded ones, 28 queries took DuckDB 0.91 to 1.06 times as long, with a median of 0.99. One partition replays in 0.90 to 1.01 of the time, from 0.93 to 1.00 of the bytes.
Until it is merged, a column of short prose or paths can be half as large again, and `order_events` 11% larger in all. Five topics of `BenchmarkTraffic` have from 1% more bytes to 4% fewer, and gain little time: their folds take up to 5% longer.

## A column at a time

[Merge-windows](merge-windows.md) calls that the better design, so we [built a trial](set-aside/merge-by-column.patch). It writes files of the same size and finds the same sums, for one row group of an unchanged schema. In ns an event:

| | By rows, widened | By column |
|---|---|---|
| Four folds | 3,170, 2,202, 2,335 | 2,911, 1,944, 2,122 |
| A hundred | 2,585, 3,312, 2,288 | 2,172, 2,915, 1,861 |

**Wrong guess:** that its gain is in decoding each input once. Widened merges of 150 folds read a page group 1.0 to 1.5 times, and with all the memory that they could use they gain 0 to 9%. Most is that one column stays in the processor's cache.

It is worth 2% of a compactor in the benchmark, and about 4% with a long retention. It is set aside because the rest is not a trial's work: page groups and row groups would have to be cut before their sizes are known,
and a merge under a new schema must still render whole rows. It would be a new guard on the only copy.

## What stands in the way

| Of a merge, now | Share | |
|---|---|---|
| Decode the inputs | 18% | Needed once |
| Decode the output, and take its sums | 26% | The guard |
| Huffman codes and sequences | 8% | Needed for the bytes |
| Find repeats and dictionaries | 14% | |
| zstd's search, in prose and in small pages | 12% | A kept byte is worth [300 ns](encoding-twice.md), so it stays |
| Move values, statistics, checksums, and assemble the file | 22% | Merging by column would take about a third of this |

The first three are the floor of this format and this guard, as counted by the profile: about half of what a merge takes. No function has over 7%, but for copying memory.

**Merges were not what made tables late.** With the code before this entry, at 3 million events/s on 40 compactors, tables lagged by 9.3 s at most. At 3.75 and 4.5 million they reached 15 to 19 s, while compactors' machines were about 43% busy,
and the slowest 1% of commits' drafts and folds' surveys took 3 s. So [the way that merges yield](short-of-processors.md) is unchanged.

Tests: `TestZstdReadsRepeatsOfAnyLengthAndDistance`, `TestAPageOfRepeatsIsOneFrameWhateverItsHead`, `TestDuckDBReadsPagesWhoseMatchesAreWholeValues`, `TestValuesThatCanBeSharedKeepTheirDictionary`, `TestKeptTextIsAsSmallAsTheSearchMakesIt` and `TestPairsOfSymbolsAreCodedAsSingleOnesAre`.
