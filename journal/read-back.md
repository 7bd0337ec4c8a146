# Sums of hashes follow each event, and every file is decoded and rendered before it counts

**Status:** partly. A fold is still checked so. Merges and the scrubber mostly check sums in place of rendering ([placed-sum](placed-sum.md)).

**Problem.** The shredder compared each row in memory. Dictionaries, deltas, Huffman codes and every merge came after that, the row group's CRC was
taken from their output, and the segment was gone within a minute. One bit, flipped on purpose in `file.endGroup`, made `"800.00"` into `"900.00"`, and neither a
node nor `tarn check` noticed. The broker had the same gap between a producer's CRC and a block's.

## What is carried

| Option | For and against |
|---|---|
| A CRC of each run's bytes | Argued. CRCs can be joined, but not taken apart, and they depend on the framing |
| A hash in each row | Argued. It would name the bad row, for 4 to 8 bytes that do not compress in rows of 100 to 200 |
| **A sum of the events' hashes, for each run** | Eight bytes a run. Merges add them, and the offset inside the hash keeps the order. Files grew by 0.1 byte an event at most |

**A wrong guess: that rendering covers the typed columns.** `800.00` renders the same whatever the last bit of its double, a timestamp is cut to milliseconds,
and a row that is kept whole has columns that nothing renders. So a file also has one sum over all its cells. It ignores their order, so that a merge can add it up;
the order is checked by rendering, and by comparing each decoded column with the one that was encoded.

## How a file is checked

| Option | For and against |
|---|---|
| Decode, and compare with the columns in memory | Argued. It finds an encoder's bug, but not a bit that flipped before the encoder, which was the fault that we had |
| That, and the sum of cells, without rendering | Argued. It would save a merge about half of what the checks cost, but miss one that pairs the right values with the wrong rows |
| **All three** | Below |

Rendering at the end makes the shredder's own rendering redundant, but that one could keep a bad row whole and go on. So a fold skips it, and after a mismatch
writes the batch again with it. Backfill and repair have no second try, and keep it.

A file is also fetched again after its upload. S3 checks an upload's CRC-32C, but not every store that speaks its protocol does. The tails of `live` are not, since that would add a round trip
to each query for a file that is nobody's only copy. Nor are segments, where it would add one to each acknowledgement.

## What it costs

fd9c2c4 against 07cda0f, alternately on 32 cores that ran nothing else. Medians of three runs, which differed by up to 70% for one figure.

`go test ./bench/fold -bench '/.*/typed' -cpu 1`, in µs of CPU an event:

| | app_events | service_calls | driver_positions | order_events |
|---|---|---|---|---|
| Fold | 4.2 → 5.2 | 4.0 → 5.4 | 2.3 → 3.5 | 4.8 → 6.4 |
| Merge of 44 files | 1.5 → 3.8 | 1.8 → 4.1 | 1.0 → 2.3 | 3.7 → 5.9 |
| Decode and render, for replay | 1.5 → 1.6 | 1.6 → 1.8 | 0.9 → 1.2 | 1.6 → 1.9 |

Checking the batches that a replay builds adds 0.1 to 0.3 µs (`BenchmarkReplay`, two runs on a busy machine). A merge of files without sums renders its inputs as well; that was not measured.

`bench/run --brokers 4 --compactors 2 --grace 10s -- --scale 0.1 --duration 40s`, which is 150,000 events/s:

| | Before | After |
|---|---|---|
| Compactors' cores | 1.08 (1.02 to 1.18) | 1.34 (1.26 to 1.39) |
| Brokers' cores | 1.65 (1.51 to 1.84) | 1.72 (1.66 to 1.75) |
| Events for a core-second, in all | 38,800 (36,300 to 40,900) | 35,100 (34,700 to 37,200) |
| GETs a second | 207 | 245 |
| Worst table lag | 7.4 s | 7.7 s |
| Send to consume, p99 | 497 ms | 513 ms |

We pay the tenth. If merges ever bound a cluster, the second option above is the one to measure.
