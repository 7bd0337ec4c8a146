# Who folds the tail of a union read

**Status:** partly. The reuse of files stands. A large tail goes to the compactors ([large-tails](large-tails.md)), and spares fold the rest ([live-stragglers](live-stragglers.md)).

## The problem

A union read must hold every acknowledged event, in Parquet, before the catalog answers: engines need each file's exact size.
It must work with no compactor, and must not slow the producers on the broker that serves it.

## Options

- **Ask the compactors to commit now, and wait.** The least code, but it fails when they are stopped, and lets analysts set the
  rate of commits. Not built; but a large tail is now [left to the compactors](large-tails.md) in a way that has neither fault.
- **Fold the whole tail on every load.** It keeps no state between loads, and is 26 lines shorter. Built in cd83916, and removed in 2950f91.
- **Fold only what nobody has.** Take the proposed files that continue the table, then this broker's earlier tail files that
  continue those, and fold the rest. This is what we do.

## Both ways

Alternately, on six cores of a busy machine: 150,000 events/s on 5,000 partitions, two brokers, one compactor, 50 s, and five loads
of `live.order_events` (15,000 events/s, in two bands or more).

| | Load p50 / slowest, ms | Rows folded by brokers | Rows from proposals | Send to consume p99, ms |
|---|---|---|---|---|
| Only what nobody has | 5,807 / 6,611 | 246,000 | 116,000 | 4,579 |
| The whole tail | 1,168 / 1,645 | 209,000 | | 692 |
| Only what nobody has | 1,030 / 1,530 | 123,000 | 97,000 | 636 |
| The whole tail | 1,148 / 2,109 | 226,000 | | 1,119 |
| Only what nobody has | 1,152 / 1,322 | 139,000 | 89,000 | 852 |
| The whole tail | 1,087 / 1,265 | 184,000 | | 599 |

In the first run everything was late, and the tables lagged by 21 s; we did not find out why. On 32 cores of their own at scale 0.6
(90,000 events/s in that table), the whole tail took 1,604 / 2,177 ms in its one run, and brokers folded 1.24M rows. The other way took
1,859 / 1,988 and 1,689 / 4,999 ms, and folded 0.75M and 1.02M; but in both of those runs the whole cluster stalled late on, with a p99
of 6 and 14 s. Commits in the compactors slowed too, so we suspect the disk, and have not shown it.

**Neither is faster.** We had expected reuse to be. A load is four trips to the store and the folding of one batch, and a longer tail
only makes more batches, side by side. We kept reuse for what it does not spend: in the runs that kept up, brokers folded about 40%
fewer rows, on the cores that producers need. And with compactors stopped, the whole tail grows with every second of the outage, and
each load would fold all of it.

A table in one band gains nothing from proposals, since each is committed at once: with 2,000 partitions the two ways folded the same
299,000 rows.

## Reuse, measured earlier

`larkfield` at scale 0.1 (150,000 events/s) with schemas, three brokers and two compactors, the `standard` store, on a shared
machine with a load of 25 to 40 on 32 cores. One run. From its 30th second, one broker was asked ten times for `live.app_events`
(60,000 events/s), with a second's rest between loads.

| | |
|---|---|
| Time to answer | 0.73 to 1.05 s |
| Rows in the tail | 140,000 to 289,000 |
| That broker's tail rows: folded by it / from proposals / from its earlier files | 64% / 32% / 4% |
| That broker's CPU for folding | 0.45 cores |
| Send to consume, p99 of each 2 s: before / during the loads | 384 to 551 ms / 394 to 635 ms |

An earlier run without schemas, while the machine's load rose to 159, took 2 to 6 s a load and broke the stream's one-second
promise. It cannot say how much of that was the loads. One table at 150,000 events/s has not been measured.

## Wrong guesses

- We expected earlier tail files to matter. While compactors run they hardly do, because a compactor's cut lands in the middle of
  the broker's file and makes it useless. They stay for when compactors are stopped: each load then folds only what is new.
- The bound on memory first left out the encoder's idle writers, of which it kept up to 64. They are now held to an eighth of that bound.
