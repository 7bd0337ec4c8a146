# Who folds the tail of a union read

## The problem

A union read must hold every acknowledged event, in Parquet, before the catalog answers: engines need each file's exact size.
It must work with no compactor, and must not slow the producers on the broker that serves it.

## Options

- **Ask the compactors to commit now, and wait.** The least code, but it fails when they are stopped, and lets analysts set the
  rate of commits. Not built.
- **Fold the whole tail on every load.** Not run by itself; its cost is the sum of the rows below.
- **Fold only what nobody has.** Take the proposed files that continue the table, then this broker's earlier tail files that
  continue those, and fold the rest. This is what we do.

## Measured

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
- The bound on memory first left out the encoder's idle writers, of which it kept up to 64. A broker now keeps four.
