# An allowance of PUTs sets the pace of flushes, and buys twins first

**Status:** partly. The allowance stands, with the rates of [open-flushes](open-flushes.md) and [the-waits-of-a-calm-second](the-waits-of-a-calm-second.md).

## The problem

At `0abc5be` an event waited 254 ms at the median and 482 ms at p99, and 200 brokers' flush timers cost $14,000 a month. About 95 ms of the
wait was for the flush and 118 ms for the PUT. The p99 was a full flush plus a hedged PUT, and commits are in order, so one slow PUT held up those behind it.
A producer that waited for each answer got five a second.

With writes on [few brokers](few-writers.md) there is money to spend: about twenty PUTs a second for each of 24 writers.

## How to spend twenty PUTs a second

The real hedging code ran in virtual time against the stand-in's own draws, with 100,000 segments of 1 MiB. Times are p50 / p99 / p99.9 in ms,
from an event's arrival until its segment and all earlier ones are stored.

    go test ./internal/storage/objstore -run CompareWays -v -compare-policies

| | `standard` | `storm` | `spells` | PUTs a second |
|---|---|---|---|---|
| **Every 100 ms, sent twice at once** | **148 / 237 / 285** | **153 / 341 / 511** | **148 / 725 / 1,078** | 20.4 to 21.0 |
| Every 62 ms, hedged after the p75 | 148 / 299 / 387 | 170 / 617 / 1,080 | 147 / 1,084 / 1,420 | 20.3 to 21.3 |
| Every 53 ms, hedged after the p92 | 145 / 329 / 430 | 182 / 582 / 775 | 143 / 1,020 / 1,340 | 20.6 to 22.3 |

More flushes would have smaller segments, which takes up to 5 ms more off the last two rows. They also double the commits and the compactors' GETs, which twins do not.

## On real processes

`bench/shape` at c80e640, on a 32-core machine that ran three or four such clusters side by side and nothing else. Each is one run of 50 s, or 100 s on `storm` and `spells`. No run
refused an event or broke a promise. Times are from send to consume, p50 / p99 / p99.9 in ms. In the runs marked \* the host took some CPU away.

| | Each run | Broker µs an event |
|---|---|---|
| `0abc5be` | 256 / 493 / 635; 254 / 485 / 614; 268 / 536 / 744\* | 40 to 42 |
| **Twins, every 100 ms** | **201 / 318 / 467; 202 / 304 / 349; 218 / 380 / 514\*** | 13 to 15 |
| No twins, every 50 ms (98c2b98) | 190 / 433 / 695; 202 / 474 / 629\* | 16 |
| Twins, every 125 ms, for a fifth fewer PUTs | 222 / 337 / 405; 218 / 336 / 420 | 11 to 12 |
| Twins, every 100 ms, with one core encoding a segment and not four | 206 / 335 / 468 | 12 |
| `--writers all`: no twins, every 200 ms | 258 / 509 / 672 | 18 |
| `storm`: `0abc5be`, and then twins | 294 / 743 / 998; 232 / 505 / 666 | 30; 13 |
| `spells`: `0abc5be`, and then twins | 265 / 1,010 / 1,497; 222 / 878 / 1,233 | 33; 11 |

The aim was 200 / 320 / 450. The median misses it by 1 or 2 ms, and one of the two undisturbed runs misses the p99.9. Four cores gain about 5 ms of the median, which one run barely shows.
At half of Larkfield's size, with the machine three quarters full, one run gave 235 / 475 / 678.

One producer that waits for each answer (`bench/single`) had 101 ms at the median and 172 at p99, against 200 and 347.

## The choice

- **An allowance, not a timer.** A broker may make 512 PUTs for each GiB that it takes, so the bill follows the traffic, however many brokers write.
  Forty a second more are shared by all writers, which makes a small cluster as quick as a large one for about $520 a month.
- **Twins before flushes**, unless the store answers within 30 ms. Then its wait is the small part, and the allowance goes to flushes.
- **No twins into an overloaded store.** They stop for 30 s when most calls in 3 s were slow or failed. The 3 s outlast a spell. In
  `TestTwinsStopInAnOverloadedStoreAndComeBack` a store has room for 1.43 requests a call, and gets under 1.35.
- **Seven hedges for a segment, not three.** In a spell all three were used up within the bad second. With seven, one is left when it ends, and the
  p99 of a twinned PUT on `spells` fell from 836 to 664 ms. Hedging twinned calls after the p97 and not the p92 saves 2% of the PUTs, for 23 ms of p99 in a storm.
- **Flush at once when idle.** If nothing is being uploaded when a request comes, its producer is probably waiting for the answer, and nothing more would come.
- **Read back beside the PUT.** Only the commit must wait for [the check](read-back.md). A segment that fails it is named by nothing, and is swept.

## The bill

The aim was $13,000 a month for the store at Larkfield's peak, from $21,630. No run at full size has been priced yet. These are two ways to estimate it, with `bench/bill` and 118 B an event:

| From | PUTs and LISTs a second | GETs | A month | Errs |
|---|---|---|---|---|
| 20,000 partitions, 26 brokers and 40 compactors, with a 25th of the events and the allowance scaled to match (ff7c899) | 665 | 1,597 | $12,600 | low: too few bytes to merge |
| Half of Larkfield, doubled (c80e640) | 912 | 2,203 | $16,400 | high: 54 tables count twice, and so do the probes below |

Segments are about 490 of the PUTs, or $6,400. The second run led us to a leak. Healthy compactors doubted their way to the store every few seconds, so their
[checkup](../docs/operate/nodes.md#slow-nodes) never ended: in a smaller run, eight of them made 42 probes a second. Their threshold is now higher, and the run has not been repeated.

## What this does not show

The stand-in draws each request's wait by itself, except in `spells`. If S3's slow requests come together more than that, twins gain less. Only a run on S3 can tell.
Twins also double what brokers upload.
