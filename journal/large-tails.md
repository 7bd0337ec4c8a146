# Leaving a large tail to the compactors

**Status:** stands.

## The problem

With 200 brokers, loading `live.order_events` (150,000 events/s) took 2.3 s at p50 in one run and 5.8 s in another, and 14 s at p99.
[The code had not got slower](hosts-or-code.md). But a load had no reserve. One broker, on two of its four cores, fetched, folded and uploaded two or three seconds of a table
that seven compactors share. On slow machines their rounds take longer, so the tail is longer too, and the load suffers twice. And the compactors fold the
very same events a moment later, so all of that work is thrown away.

## Options

| | |
|---|---|
| Fold more cheaply | Not compressing saves [10 to 16%](table-side-cpu.md), and uploads more. The time would still grow with the table's rate. Not built |
| Let each lane's broker fold its part, from its cache | It saves the GETs, but needs a new call between brokers, and still does all the work twice. Not built |
| Wait for the compactors' next rounds | No new message, but the last band's turn is nearly 2.5 s away. Not built |
| **Ask the compactors for a round now** | Chosen (ccc89b1) |

The broker notes where each lane ends, writes the topic's id to one key that compactors watch, and watches the table's proposals. When they have reached those ends,
or after 5 s, it reads the table anew, and folds what that still lacks of them. So neither watch is trusted, and with no compactor the answer is only later.
It does not ask if the tail spans over 10 s, since the compactors are then stopped or behind. It waits for proposals and not for a commit, so analysts do not
set the rate of commits. A band adds one round in 2.5 s at most.

The price is that such an answer is no longer one instant of the whole topic: each band ends where its round began. Every partition is still an exact prefix
with all that was acknowledged before the load.

## What it gave

Alternately on 32 cores of their own, with 16 brokers and 10 compactors held to four threads each, at scale 0.4 for 70 s. One broker was asked six times for each of two tables, and
the load's analyst asked for the third. Seconds, as median / slowest. Every promise was kept.

| | `app_events`, 240,000/s | `driver_positions`, 120,000/s | `order_events`, 60,000/s | Brokers' cores | Send to consume p99, ms |
|---|---|---|---|---|---|
| Before (07c55df) | 2.27 / 2.55 | 1.03 / 1.21 | 1.35 / 2.35 | 8.4 | 520 |
| After | 1.41 / 1.51 | 1.12 / 1.27 | 1.14 / 1.31 | 7.9 | 505 |
| Before | 2.06 / 2.31 | 0.98 / 1.23 | 1.16 / 1.89 | 8.2 | 510 |
| After | 1.51 / 1.87 | 1.09 / 1.28 | 1.15 / 1.29 | 7.9 | 509 |
| Before | 2.10 / 2.81 | 1.13 / 1.27 | 1.35 / 2.08 | 8.2 | 504 |
| After | 1.32 / 1.56 | 1.00 / 1.24 | 1.26 / 1.35 | 7.9 | 517 |

The compactors' CPU and the PUTs did not change beyond the noise. What is left is the rest of a round that is under way, one more round in the slowest band, and two trips to the store for the metadata.

With a build that leaves every tail to the compactors, 150 s of `tarn chaos` (233 union reads) and 100 seeds of the simulation (1,404) broke no promise.

## The wrong guess

We expected it to win at any size above one batch. At 80,000 events/s, on a busy machine, the broker alone took 0.93 s by the median of 33 loads, and the new way 1.22 (half of those six runs were late). Compactors have a round to finish
first, and the slowest of them counts. So the threshold went from 32 to 48 MiB for each core that the broker may use; no other value was tried.
