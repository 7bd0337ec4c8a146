# Filling new columns in for old rows

**Status:** partly. The index of leftovers stands. [names-follow-the-decoder](names-follow-the-decoder.md) replaced the rule that a row never loses a cell.

The rule that a row never loses a cell has since been [replaced](names-follow-the-decoder.md).

## The problem

At 0abc5be, four events whose count and sums are 4, 13 and 72.5 gave 3, 8 and 50: one was folded before its schema, and one had a field before its schema did.
Merges move cells and never shred again, so that was for good. `test/sql/backfill_test.go` begins by reproducing it at format level 1.

## Which files to read

| Option | |
|---|---|
| A mark in each band, "all files before this are done" | No format changes, but each new column means a GET of every footer, and a merge across the mark undoes it. Argued |
| A file's own layout version | Wrong: a merged file has the newest layout, and its rows were never shredded under it |
| **Four numbers in each node of the index** | Chosen. Pages sum them up, so progress and the next files follow from the head, and a file without leftovers is never read |

A file that turns out to gain nothing is proposed as `examined`, with no object. Remembering that only in memory would repeat the reading at every restart,
and the table could never say that it is complete.

## How to shred an old row

Shredding every row as if it were new was the first plan. Plain JSON follows the latest schema, so a field that this schema drops or retypes would have turned null
in old rows, and a newly required one would have made them unfit. Instead only rows with leftovers are tried, under plans that have every schema's fields, and a row keeps
its old cells unless the result fills more and empties none. Without that guard the property test in `tablefile/rewrite_test.go` fails.

The price: after integer becomes number, old values stay in `price` and are not copied to `price_double`. A shape takes every value of its row once, so a value cannot be in both.

## The cost

A file is rewritten at full speed and paid for afterwards. Pacing it row group by row group would be smoother, but would hold its memory, and its band's merges, for minutes.
Rounds rest for twice as long each time: 40 schemas in 40 minutes rewrite a file at most 9 times, where a fixed rest fails that test.

Measured once, on a busy machine, with the `standard` store and one compactor at the default rate:

| | |
|---|---|
| 0abc5be wrote 2.4M events of Larkfield in 54 topics, and 1.5M of plain JSON (582 MB). After `tarn upgrade` | all caught up in 86 s and 48 CPU s, one merge included |
| Files | 18 replaced, 39 read and left; 2.7 GB of events read, so about 55 MB a CPU second |
| 1.5M raw rows given a schema, and 400,028 others deleted, beside a load of 20,000 events/s | done in 23 s; the load's tables lagged by 7.7 s at most |

A consumer got the same bytes both times. The plain file was read twice, since the first reading only found its columns; stopping at the first new column would save that, once for each table.

## What it broke

`tarn repair` derived a lost layout from a chain's last files, on the ground that layouts only grow. After a backfill the oldest rows can have the newest columns.
It now asks the files that were written last.
