# A move is made only if it can help

**Status:** stands.

**The problem.** On 120 machines for 200 brokers, a rate that rose from 1.5M to 4.5M events/s took 26 cells to 47, in thirteen decisions. That is 141 seats, where 113 would have had their share.
No seat's machine was over 54% busy. And all eight swaps rested on late consumers, while five machines of the load had lost 30 to 55% of their CPU and could not receive.

## What a seat's place costs

From that run (`77ba9b62`, one run). Each row has the seats' windows of 15 s. "Late" is the share of flushes that took over 390 ms to be answered.
The rows with two seats or a replay have more seats that were new, so they overstate the cost by an unknown part.

| The seat's machine | Windows | Late, % | Idle cores, of 4 | The seat's cores |
|---|---|---|---|---|
| Its own, at 20,000 to 40,000 events/s | 638 | 0.8 | 2.75 | 0.46 |
| Its own, at 40,000 to 60,000 | 172 | 1.0 | 2.6 | 0.55 |
| Its own, with 10 to 20% stolen; 20 to 30; more | 146; 65; 29 | 1.5; 2.7; 5.9 | 2.2; 1.8; 1.4 | 0.55 |
| Two seats, with 40,000 to 80,000 together | 130 | 2.9 to 4.3 | 2.0 | 0.46 to 0.52 |
| Beside a spare that replays | 62 | 2.9 to 4.1 | 2.3 | 0.42 to 0.59 |

So a full seat alone is better off than half a seat beside another, and a seat costs nearly the same CPU however full it is.

## Decisions

| Question | What we chose |
|---|---|
| A split with no free machine | Under 160%, a split only leaves a seat room to lose CPU. **So it needs a quiet machine without a seat, in every zone that has several.** A seat that surges, is full or is short of its own cores is helped as before |
| A rise of the whole rate | **If a cell is due and the median cell has 112%, all lanes are cut anew,** into as many cells as they need. Full seats hide how many that is, so theirs are still halved |
| Late consumers on a noisy machine | **No evidence any more.** A consumer that is slow by itself is late on all its seats, and some of those are always noisy. That rule made five of the eight swaps, and is deleted with its exception for consumers that came late. A seat whose uploads have also slowed down is still swapped, as the other three were |

In the simulation of those 200 brokers, from 3M events/s on 26 cells, in 40 s:

| The rate becomes | Before: moves, cells, lanes moved of 2,000, busiest seat | After |
|---|---|---|
| 3.75M | 5, 31, 73, 53,000 | 1, 32, **587**, 44,000 |
| 4.1M | 14, 40, 213, 51,000 | 3, 35, 676, 44,000 |
| 5.25M | 26, 52, 995, 40,000 | 1, 45, 855, 43,000 |
| 6M | 26, 60, 1,038, 41,000 | 1, 51, 921, 43,000 |
| 4.5M, in four steps of 30 s | 22, **48**, 670, 52,000 | 1, **32**, 587, 54,000 |

The simulation had given 48 cells where the machines had 47. **The cost** is in the first row: a rise that stops early moves 29% of the traffic at once, where five splits would have done.
And a seat whose machine chokes its consumers, but not its uploads, now keeps its seat. Neither was measured on separate machines.

On real processes, with five cells of small seats on six cores, alternately, three runs each:

| The rate rises | Cells in the end: before; after | The p99 of the worst second, ms: before; after |
|---|---|---|
| By 40% | 10, 9, 10; 8, 9, 9 | 838, 734, 673; **2,465**, 739, 749 |
| By 90% | 10, 10, 10; 9, 10, 9 | 743, 707, 1,005; 1,184, 1,042, 965 |

So cutting all lanes anew saves seats, and **is no cheaper a move.** We do not know what made one run so late. With so few cells, one that surges is often split first, and four of the six runs took more than one decision.

## Not built

| Option | |
|---|---|
| Sizing cells by the bytes that they serve | A seat's processors and a full link already count, whatever they are spent on. In that run late consumers spent about 80% of their time receiving, so more seats would not have helped them |
| Reporting each machine's idle cores, and moving only towards more | Machines with two seats still had two idle cores, so it would have refused nothing |
| Sending consumers to spares sooner than 15 s | The two new seats that did worst had each inherited consumers that were seconds behind, and loaded 0.7 and 1.4 GB in 30 s. Whether a spare would serve them better was not tried |

## Wrong guesses

- That swaps and splits had left the 656,660 events of [an earlier run](last-runs-at-full-size.md) unacknowledged. They only set off [the retries that did](bugs/retries-that-never-end.md).
- That a cold start costs its first minute. With a cell for every 1,536 partitions, this one had a p99 near one second from its second second, and one shift.
