# Where the compactor's CPU goes, and what did not remove it

**Status:** stands.

At scale 0.45 the [baseline](baseline.md) fills 32 cores, and its compactors take 11.4 µs an event. A profile at scale
0.15 (busy machine, so only shares): splitting values 21%, rendering them back to compare 8%, encoding folded files 16%,
merging 22%, reading blocks 8%, manifests 4%. No function has over 6%. It allocates 14 GB in 40 s, which we took for the
cause; but the allocator, with clearing and collecting, is under a tenth.

## Huge pages: kept (ab82e34)

Nearly every event belongs to another partition than the last, so we expected TLB misses to cost a fifth. The kernel gave
huge pages only on request, and Go does not ask; `node/heap` does. A quiet machine, scale 0.45, 30 s, one run each, in
cores of brokers / compactors / generator:

| | ec68bd0, small pages | ab82e34, huge pages |
|---|---|---|
| Defaults | 6.9 / 7.1 / 9.5; late, p99 15 s | 7.3 / 6.3 / 6.7; p99 528 ms |
| `GOGC=400` | 7.7 / 6.7 / 7.0; p99 549 ms | 7.3 / 6.3 / 6.4; p99 537 ms |
| And four threads a node | 7.3 / 6.4 / 6.6; p99 569 ms | 6.8 / 6.0 / 6.0; p99 525 ms, lag 10.6 s |

The gain is 5 to 9%. The late run was the first on a new virtual machine, with 32% of its time in the kernel, and says
nothing about page sizes. Collecting less often gains nothing. Fewer threads gain 5%, but one of those two runs lagged, so
we left them.

## Encoding

`bench/fold`, with the versions side by side on one core of a busy machine. µs an event for `app_events` and
`service_calls`; compare only within a row.

| Against the version before | Fold | Merge | |
|---|---|---|---|
| Remember each column's encoding for eight row groups (5c1fdbd) | 7.93 → 7.86, 6.81 → 6.84 | 3.58 → 3.45, 3.66 → 3.47 | kept |
| Do not compress folded files (a36577d) | 4.14 → 3.61, 3.85 → 3.61 | 2.51 → 1.97, 3.15 → 2.70 | removed in c8ac120 |
| A profile-guided build | 4.14 → 4.02, 3.85 → 3.76 | 2.51 → 2.32, 3.15 → 3.14 | not adopted |

A folded file is rewritten within minutes, so compressing it looks wasted. Not doing so saves 10 to 16%, but the file
grows from 150 to 254 bytes an event. The store, every query of recent data and the grace period all pay for that.

The profile gains about 3%, makes the compiler build every dependency again, and has to be kept fresh.

Copying row groups would avoid most of the merge, at twenty times the bytes for a replay
([merging-table-files.md](merging-table-files.md)). Skipping the comparison seemed to give up exact replay. Neither would
reach the target alone: compactors that cost nothing would leave 25 µs an event on the machine, where scale 1 allows 21.

## A third off (e091b64, 2c1e54e)

With a retention of 30 s, merging was 45% of a profile, where `bench/fold` had it at 35% of the two. Its merge was of 24
files, and its folds of 5 s; a real one joined three folds of 2.5 s, in memory that it grew anew each time. The benchmark
now has real folds, and merges of 3 and of 44 files. The floor uses the same folds. Then:

- **Merges carry indexes.** A chunk with a dictionary is no longer expanded and hashed again. Each distinct value is
  looked up once for each row group, and the indexes are renumbered. The inputs lie on pages that all merges reuse.
- **One Huffman code serves a column's pages.** huff0 spent more on counting bytes and building a table than on coding.
  We keep the code until a page has a new symbol or does 2% worse, and write the streams ourselves.
- **The usual members and fields take a short way** through the parser. Short values are copied at a fixed size.
- **Rows were no longer rendered back.** That was undone in 23b44c1 ([exact-shapes.md](exact-shapes.md)). The figures below were measured
  without that check, which had been 7% of a compactor.
- Page headers are spelled by hand, and a page that would save under 512 bytes is stored.

Side by side on one core of a busy machine, µs an event, and bytes an event:

| | Fold | Merge of three | Folded | Merged, of 44 |
|---|---|---|---|---|
| `app_events` | 3.53 → 2.27 | 1.80 → 1.21 | 150.7 → 150.8 | 133.9 → 134.3 |
| `service_calls` | 3.43 → 2.32 | 2.11 → 1.45 | 155.8 → 156.0 | 144.6 → 145.2 |
| `driver_positions` | 1.82 → 1.20 | 1.19 → 0.79 | 98.1 → 97.8 | 90.9 → 91.5 |
| `order_events` | 3.92 → 3.15 | 3.47 → 3.01 | 220.7 → 217.6 | 206.5 → 195.4 |

On 32 cores of their own at scale 0.6 (2950f91, a processor without AVX-512), compactors took 7.3 and 7.2 µs an event in
two runs, at 125 and 126 bytes; a third stalled. Before, on another day, they took 10.6. **The aim of 4.5 is missed.** On
six cores at scale 0.1, one run gave 10.6 µs before and one 5.1 after, but the brokers were a sixth cheaper in the second
too. Three alternate pairs later gave 8.7, 7.9 and 9.2 against 6.8, 7.1 and 7.1; the host was taking the cores away, all
six runs were late, and merges mostly stood still.

PyArrow, Polars, DuckDB, ClickHouse and Spark read the same flat columns from folded and merged files of
`service_calls` and `driver_positions`, and a folded one of `order_events`. We did not time SQL or replay again: the encodings are the same.

What is left is flat: splitting 27%, merging 27%, the rest of folding 28%, decompressing blocks 5%, system calls 4%.

| Tried or weighed | |
|---|---|
| `GOAMD64=v3`; a profile-guided build | 2% or less, and 3% at best |
| Not looking for new values once a chunk's dictionary is all seen | Within the noise for three topics of four; kept |
| Copying coded blocks of random ids through a merge | About 5% by the profile, for a block for each partition and no dictionaries gained. Not built |
| Sharing the key's chunk with the column that repeats it | They differ wherever a value is unfit, so in nearly every row group. Not built |
| Not merging files that will expire within minutes | It would take a quarter off the benchmark, and nothing off a cluster that keeps a week. Not built |

**What the tests found.** A kept code stayed on a column whose alphabet had shrunk, at five times the size; a sample now
counts symbols. And a merged chunk could differ from a folded one of the same rows, because the dictionary gave up at
other places.

## The generator (b4d5787)

A seventh of its time was adding an event to a batch, mostly waiting for memory. It now makes sixteen events, reads all
that they will touch in one loop, and then adds them. Two clusters side by side at scale 0.1 on a busy machine, once: 1.09
cores before and 1.04 after, which is within the noise. At scale 0.45 it takes 6.7 to 6.8 cores, and the baseline's 7.1 to
7.9. It remains 28% of all the CPU. The stand-in store is 5%. [generator-cpu.md](generator-cpu.md) goes on from there, for both.
