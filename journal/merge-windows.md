# A large merge takes spare memory, and decodes its inputs once

**Status:** stands.

**Problem.** A merge holds a *window* of 128 MiB of decoded rows. Each folded file has a few rows of every partition, so the rows of one page group are spread over as much of the
output as one page group of *each* input takes. If that is several windows, every input is decoded once for each. No benchmark showed it: `bench/fold` merges 44 folds, from when files
were half their size, and runs of clusters keep events so briefly that a merge has nine. We found it by timing topics of large events, whose merge cost twice their fold.

## The options

| Option | Verdict |
|---|---|
| Smaller page groups in folded files | Argued. Groups of 200 KB cost a fold 44% more ([compactor-cpu](set-aside/compactor-cpu.md)), and every fold would pay for what only large merges need |
| Merge a column at a time | Argued. Each input is decoded once in little memory, so it is the better design. But page groups are cut, shared and read back with all their columns, and all of that would have to change. [A later trial](matching-whole-values.md) gained 12 to 19% |
| A larger window for all | Two merges must fit at once when a band is behind, and the largest leaves 99 MiB |
| **Plan again with the memory that merges have left, and take it if that saves a quarter of the decoding** | Chosen (58e6e03d) |

The merge takes only what its largest window needs, and waits a second at most: a fold at the head of the queue may be waiting for what the merge holds already.
A merge under a newer layout stays narrow, since the nulls of new columns are bounded for each window. A window can now take seconds, so a merge also gives way to folds after each page group that it writes.

## What it gains

Larkfield's events in folds of 2.5 s, with a default compactor's memory. Narrow and wide took turns on one core of a quiet machine, twice. The merged files are as large either way.

| Topic | Partitions | Events/s | Inputs | More memory | Reads of each page group | µs an event, narrow | Wide |
|---|---|---|---|---|---|---|---|
| `app_events`, a band at the peak | 320 | 24,000 | 693 MiB | 170 MiB | 2.2 → 1.0 | 3.1, 3.2 | 2.9, 2.9 |
| `service_calls` | 320 | 24,000 | 659 | 267 | 4.0 → 1.8 | 4.4, 4.8 | 3.3, 3.3 |
| `driver_positions` | 320 | 24,000 | 673 | 253 | 4.0 → 2.0 | 2.2, 2.3 | 1.9, 1.9 |
| `order_events` | 320 | 24,000 | 657 | 269 | 2.8 → 1.3 | 5.6, 5.3 | 4.3, 4.2 |
| `app_events` | 48 | 20,000 | 634 | 292 | 4.4 → 1.9 | 4.2, 4.0 | 3.1, 3.5 |
| `app_events` | 12 | 4,200 | 348 | 577 | 6.5 → 2.0 | 5.1, 5.7 | 3.0, 3.0 |
| `app_events` | 12 | 20,000 | 631 | none | 2.6 | 3.3, 3.1 | 3.2, 3.1 |
| `app_events`, nine folds | 320 | 24,000 | 74 | none | 1.0 | 2.6, 2.5 | 2.8, 3.9 |

The last two rows ran the same plan twice, and show the noise. The code that measured is in 869b158e.

**What is left.** A topic of few partitions that fills a whole file leaves little to spare, and still decodes its inputs two or three times. Other merges wait while a wide one has the memory.
A compaction's merge is not widened. No cluster has run with merges this large since the change.

Tests: `TestAWidenedMergeReadsLessWithinTheMemoryThatItStates`, `TestAMergeIsNotWidenedForLittleGainOrUnderNewColumns`, `TestAMergeCanBeStoppedInsideAWindow` and `TestAMergeTakesOnlySpareMemoryAndGivesItBack`.
