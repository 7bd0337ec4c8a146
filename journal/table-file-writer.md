# Writing Parquet from column vectors, not through a row API

**Status:** partly. The writer stands. Folded files are compressed less ([encoding-twice](encoding-twice.md)).

Folding is the largest single cost in Tarn: the whole cluster has 10 µs for an event, and this is the only place that
looks at every field.

All figures are CPU time for one event of `larkfield`, from `go test ./bench/fold -bench . -cpu 1`, three runs each.
**The machine was busy** (load 40 to 150 on 32 virtual cores), and the same binary varied by 1.5 times between runs.
Versions were therefore compared by running them at the same moment on the same core, which repeats their ratio to about
2%. Trust the ratios more than the microseconds.

## parquet-go's writer, or only its encodings

`BenchmarkRowAPI` (in e8658e9, since removed) gives parquet-go's `WriteRows` rows that are already shredded and built, so it leaves out the
parsing and the check. Ours is the whole fold, in a run a few seconds earlier.

| µs an event | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| parquet-go, writing alone | 8.1–9.7 | 8.0–9.9 | 5.8–6.3 | 13.7–14.9 |
| Vectors: parsing, checking and writing | 5.9–6.4 | 5.9–6.8 | 3.0–3.8 | 6.1–6.9 |

Writing is about a quarter of our figure. So the shredder appends to plain slices, and `tablefile` takes only the
encodings and the thrift structures from parquet-go. The price is about 600 lines for pages, dictionaries and
statistics, which DuckDB, PyIceberg and Spark check in the tests.

## Compression

zstd took 20% of the fold. Timing each page showed 1.5 ns a byte on UUIDs, where it finds no matches, and 5 to 17 on
short ids, where it finds many that barely help. Now a 2 KB sample decides whether a page gets real zstd, a frame of
Huffman-coded literals, or a stored frame.

| Matches must gain | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| (always zstd) | 141.5 B, 6.4 / 7.1 / 7.1 µs | 135.4 B, 7.5 / 6.5 / 7.3 | 92.0 B, 4.2 / 3.3 / 3.4 | 199.8 B, 7.0 / 7.8 / 7.2 |
| 10% | 145.5 B, 5.9 / 6.4 / 6.4 | 140.4 B, 7.5 / 6.4 / 7.2 | 97.8 B, 3.8 / 3.0 / 3.0 | 203.7 B, 6.8 / 7.7 / 6.5 |
| **25%** | 145.9 B, 5.9 / 6.4 / 6.4 | 154.6 B, 6.8 / 5.9 / 6.7 | 97.8 B, 3.8 / 3.0 / 3.0 | 220.6 B, 6.1 / 6.9 / 6.1 |

We took 10% less CPU for 3 to 14% more bytes, because CPU is the goal that is missed and size is not. Someone who keeps
events for months would choose otherwise; it is one constant, `matchGainPercent`.

**This went wrong once.** A sample cannot see long values repeating each other, so topics without a schema grew from 179
to 257 bytes an event, and from 181 to 331. The test that compares typed with raw passed all the more easily, since it
used our own raw layout. Pages of long values now always get zstd, and that test writes its raw file with parquet-go.

## Guesses that were wrong

- That some 150 slices, all page-aligned and growing in step, collide in the cache. Staggering them changed nothing.
- That a loop without calls, which copies short strings 48 bytes at a time, would speed up the check (7743b28). It gave
  the fold 1 to 2% and reading up to 12%, and made two renderers of a format that must never change. Removed in e8658e9.
- That there is a hot spot left. No function has more than 8%. A profile-guided build gains 0 to 5%.

## Where that left it

[table-side-cpu.md](table-side-cpu.md) has the later changes and their figures.

| | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| Rows with no raw value | 99.90% | 99.89% | 99.92% | 99.91% |
| Bytes an event, typed | 145 | 154 | 97 | 215 |
| The same rows raw, by parquet-go at its default zstd level | 188 | 179 | 114 | 234 |
| µs to fold, typed | 6.4 / 6.3 / 6.3 | 6.2 / 5.4 / 5.9 | 2.6 / 3.3 / 2.7 | 6.2 / 5.7 / 6.7 |
| µs to fold, raw | 4.7 / 4.5 / 4.6 | 4.4 / 3.0 / 3.3 | 2.3 / 2.4 / 2.3 | 3.5 / 4.4 / 4.5 |
| µs to read back, typed | 1.9 / 1.5 / 2.4 | 2.0 / 2.1 / 1.6 | 1.2 / 1.3 / 0.9 | 2.7 / 2.1 / 2.1 |

The rows that keep a raw value are the 0.1% that the generator spoils. Typed folding costs 1.2 to 1.8 times raw. On this
busy machine (load 125) `app_events` misses 4 µs. On an idle one (`go test ./bench/fold -bench . -cpu 1`, one run) the four topics
folded in 2.7, 2.6, 1.4 and 2.9 µs typed, and 2.1, 1.6, 1.2 and 2.2 µs raw. Merging typed files took 1.6, 1.6, 0.8 and 2.7 µs.
