# A bound on open flushes replaces three estimates, and all busy seats flush alike

**Status:** stands.

**The problem.** Three loops spaced a writer's flushes: a gap from the catalog's queue, a gap from the PUTs' median, and a store of spare twins. They were made for 200 writers.
By the first, a queue of 10 ms spaced a cell's flushes 140 ms apart, and it took seconds to forget a stall. Meanwhile intake yielded to any late consumer, and after a stall all consumers are late.

## Open flushes

A writer has at most six flushes without an answer, and each stops counting after a second. So a slow path gets six flushes a second at most, and a path that has recovered gets all of them at once.
Four made a stalling seat's p99 about 100 ms worse than eight ([slow-seats](slow-seats.md)), which is within the noise there. With eight, a flush every 125 ms would never be slowed. Six was not compared with either.

The change exposed a blind spot. The window of uploads learns only from those that have ended, so in `TestSlowStoreKeepsItsGoodputAndRecovers` it filled until uploads took 7,995 of their 8,000 ms, and two segments now timed out.
A writer now also admits only as many as would end in 6 s, by Little's law on the last slow upload. The test is unchanged.

| Went | Its promise is now held by |
|---|---|
| `TestFlushesAreSpacedOnlyWhileTransactionsQueue` | `TestFlushesAreSpacedOnlyWhileTheCatalogIsSlow`, on a whole writer. An overloaded catalog now gets six flushes a second from each seat, where it got one in 1.5 s from each of 200 writers |
| The spare twins of `TestPutsFollowTheTrafficAndTheStore` | Its rows for 39 and 78 seats, which earn twins from the start |

## Intake

Producers yield to late consumers only on a broker that lacks CPU, and a round at under half the target doubles the window. Goodput in the model of `overload_test.go`, one run each, at 1.33 and 3 times capacity:

| Short of | Before | After |
|---|---|---|
| Link | 94%, 82% | 99%, 91% |
| Processors | 97%, 85% | 98%, 89% |
| Store | 96%, 94% | 93%, 94% |
| Catalog | 93%, 95% | 94%, 93% |

The two changes were not measured apart. We expected the full link to suffer without the yield, and it gained. A broker whose memory holds only seconds still fails there, as its known issue says.
Recovery of 200 brokers was not measured with this change alone.

## The allowance

At 900 PUTs a GiB, the first run of the peak on cells had a usual p99 of 623 ms. Its 45 seats took from 2 to 33 MB/s, partly because two cells had split.
Sixteen of them, with a quarter of the events, flushed every 145 to 200 ms, and the others every 100 to 120. A p99 is made by the slowest seats, so PUTs are best spread evenly.

| Option | |
|---|---|
| Earn by the cluster's mean load | Equal gaps for the same bill. The mean must be stored with the cells and kept from flapping, and one hot cell among idle ones needs another rule. Not built |
| **1,400 a GiB, but no more than 19 a second** | A seat with 15 MB/s flushes as often as a full one. Each GiB costs more off the peak, though never more in all |

By that run's other requests, the bill should be $0.0086 a GiB with 39 seats, and $0.0092 with 45. That is computed.

**`--thrifty`** flushes every 250 ms, without twins, into segments of up to 12 MiB. It should cost $0.0038, which is computed too.

One cell at 115,000 events/s, with no tables, on a quiet machine. Six runs of 22 s, ended before their final checks:

| | p50, ms | The p99 of a usual 2 s | The worst 2 s | The brokers' PUTs a second |
|---|---|---|---|---|
| Defaults, which flush every 90 ms there | 286 to 295 | 383 to 416 | 769 | 78 |
| `--thrifty` | 390 to 412 | 575 to 600 | 860 | 31 |

A wrong guess: `--thrifty` first kept the cluster's allowance of 40 PUTs a second, with which three writers could still afford twins.
