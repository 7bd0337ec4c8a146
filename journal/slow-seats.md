# A stalling sequencer hands over at once, and only a starved writer is claimed late

**Status:** stands.

**The problem.** Claims are committed in order. On the fleet a seat that had lost half its CPU made its mates' claims wait 520 ms at p99.
If it also sequenced, every claim and commit of the cell went through its stalls. Routing replaces such a seat, but only after seconds.

**The measure.** One cell of three brokers, 1,540 partitions, the `standard` store and no tables. For 11 s one seat is confined to one core, and stopped for 20 to 250 ms at a time, half of the time.
That is the fault of `test/fleet/slow_test.go`. Verdicts were off, so the seat stayed. The script is `bench/slow-seat` on the branch `writes-slow-seat-trials`, which has every design behind a switch.
Times are p50 / p99 in ms. "Mates" and "own" are from a flush to its answer, read from histograms whose buckets are 1.5 times apart. "Cell" is from send to consume, in a usual 2 s.
**The runs were ended before their final checks,** except one with no remedy. None had logged a violation.

Each figure is the median of three runs, with six clusters side by side on 32 cores that did nothing else. The first round at 60,000 was two to five times worse for every design; we do not know why.
Two switches that make the same design differed by a fifth in the cell's p99, so smaller differences mean nothing.

## The slow seat sequences

| Events/s | Design | Mates | Cell, p50 |
|---|---|---|---|
| 60,000 | Nothing | 355 / 988 | 709 |
| | **It hands its bands to a mate** | 148 / 567 | 480 |
| 100,000 | Nothing | 461 / 1,551 | 923 |
| | **It hands its bands to a mate** | 149 / 673 | 375 |

The mates' p99 includes the second before the handover. It did not help the cell's p99 at 100,000, which was 2 to 7 s with it and without: that seat was out of CPU, perhaps because the load's replay had begun.

## The slow seat only writes

| Design | 60,000: mates | Own | Cell, p99 | 100,000: mates | Own | Cell, p99 |
|---|---|---|---|---|---|---|
| As before, with four open flushes | 130 / 369 | 224 / 550 | 838 | 137 / 387 | 300 / 756 | 1,086 |
| Claimed once it has stored | 111 / 252 | 354 / 750 | 1,147 | 121 / 239 | 422 / 861 | 1,372 |
| Or after 190 ms, if that is sooner | 111 / 229 | 345 / 729 | 1,080 | 124 / 250 | 365 / 832 | 1,388 |
| Or after 90 ms | 115 / 253 | 304 / 572 | 1,030 | 132 / 276 | 337 / 647 | 1,141 |
| As before, with eight open flushes | 132 / 387 | 233 / 772 | 715 | 145 / 379 | 303 / 574 | 1,000 |

A second set of three runs, on cells and with six open flushes (`writes-final-trial`), at 100,000:

| Design | Mates | Own | Cell, p99 |
|---|---|---|---|
| Always claimed late | 113 / 216 | 428 / 1,253 | 1,563 |
| **Claimed late while its uploads take 2.5 times a mate's** | 133 / 368 | 277 / 677 | 929 |

One run each, at 60,000, on a busy machine:

| Design | Result |
|---|---|
| Cuts after 60 ms, not 300 | Far worse. With no fault at all there were 13 cuts in 4 s, and answers took 219 ms in place of 109 |
| The offer goes only when the segment is ready to leave | No change: mates 115 / 374. The claim already comes within 5 ms of the PUT |

## The choice

- **Each offer says how much time its broker has lately lost.** A broker stalls if that is a fifth, and three times a mate's. So an overload of all sets off nothing.
  The sequencer could time the writers instead, but a stalling sequencer sees them all as slow, and could not pick one that is well.
- **A sequencer that has stalled for 600 ms gives up its bands,** without waiting for its open claims. They go to the well mate with the lowest id, which is the one that routing then names. They come back once it is well, after 10 s at least.
- **A stalling writer is claimed late only while its uploads are long.** So a seat that merely stalls still adds up to one stall to its mates' answers. That is the price of a lower p99 for the cell.

Neither bears on safety. The model already lets a sequencer give up its term, or claim an offer, at any moment, and a late claim is stored before its commit as ever.
The tests are in `stream/sequence/stalling_test.go`.

## Wrong guesses

- **That late claims would be the cure.** They do make the mates as quick as in calm, and were landed at first (`writes-always-late`). But the p99 belongs to the slow seat's own third of the events.
  Those get a second PUT, and one more chance to meet a stall. We think that it then counts twice, because their producers run out of requests in flight.
- **That a bound of four open flushes is free** for a healthy path. After one stall it also held up the next flushes.

**Not built:** the sequencer could see for itself that the segment is stored, since the store finishes a PUT whether or not its sender runs. Then nobody would wait for the stalled writer's report.
But that report also stands for the writer's lease, its chain, its checksum and its judgement of rights.
