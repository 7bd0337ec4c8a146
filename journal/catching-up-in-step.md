# A late consumer's partitions catch up in step

**Status:** stands.

**The problem.** On [separate machines](three-times-and-failing.md), consumers were 84 s late at three times the peak, and some events stayed late for over a minute after an outage.
The seats with late consumers made about one GET for each block that they loaded for them: 22,039 GETs in 50 s beside 21,831 such loads on one, and 24,479 beside 34,809 on another.

A segment has a block of each lane, and [one GET can bring them all](loading-blocks.md), but only if the lanes ask at the same moment. Each partition gets the same megabyte in a reply, so quiet ones run ahead of busy ones, and soon no two lanes are at the same segment.
A cache has 256 GETs in flight, which is about 2,000 a second. A busy seat is written about 2,000 blocks a second. So a consumer came quickly through the table's files, reached the last 20 s, which are read from blocks, and stayed there.
The old test had missed it, since its lanes were all alike.

## On real processes

One cell of three brokers with half the usual memory, 60,000 events/s over 800 partitions, the `standard` store, on six shared cores. A temporary patch stops both groups of the load. **One run each,** and a simulation shared the cores in the first two.
GETs and CPU are those of the busiest seat, until it was on time.

| Stopped for | Code | On time after, s | GETs | CPU, s |
|---|---|---|---|---|
| 30 s | Before | 54. For 46 of them the p99 stood at 21 to 23 s | 95,000 | 92 |
| | Blocks in step | 18 | 14,800 | 26 |
| | All changes | 17 | 9,900 | 16 |
| 50 s | Blocks in step | 22 | 11,000 | 33 |
| | And page groups decoded once | 24 | 17,500 | 39 |

In the last row the other two seats decoded 0.9 GB each for 2.1 and 2.4, and were done about five seconds sooner. The busiest decoded 1.9 GB for 2.8, and then loaded more blocks. Live events' latency meanwhile was not measured apart.

## Each change

In simulated time: 1,280 partitions of unequal traffic in 64 lanes, 30 segments a second, 100 ms for a GET, and all sizes an eighth of a busy seat's. Runs end after 40 s. Two runs each, unless one figure is given.

| Change | Case | Before | After |
|---|---|---|---|
| **Blocks in step** (`queue.go`). The walks only list blocks. The fetch loads the oldest, up to a quarter of the cache, and partitions further on wait | One consumer, 15 s behind | 4.9 and 6.6 s, 4,200 GETs | 3.5 and 3.7 s, 1,600 |
| | Two groups of four | Never, 100,000 | 7.8 and 7.9 s, 9,000 |
| **A page group is decoded once** (`mates.go`). A partition that leads its neighbours loads only into free room | Table files only, five shapes | Each decoded 1.4 to 1.9 times | 0.9 to 1.1, in the same time |
| **One walk looks ahead for its lane** | CPU in fetches, 28 s behind | 11.9 s | 4.8 s |
| | Two groups of four | 7.8 and 7.9 s | 8.8 and 10.4 s |
| **The last five seconds in step too** | Two consumers of everything, 28 s behind | Never: 3 to 7 s late for good | 17.0 and 17.3 s |
| **Nobody waits over 5 s for a partition that stands still** (`stalls.go`) | Half the partitions ask for offset 0 for ever | The others starved. Before all this they took 418 to 646 fetches | 393 and 399 |

The fourth was a trap of its own. Blocks under five seconds old go to the tail cache, where lanes still loaded alone. Six thousand loads queued there, preloads waited behind them and were refused, and so every new block was loaded alone too.

## Replays crowded onto the slowest machines

Replays preferred spares on machines without a seat, however few. With 117 seats on 120 machines, those were machines that had lost their seats, and 29 to 55% of their CPU. Every consumer that was 15 s late was sent there, beside the load's replay, and got 1 to 7 MB/s.
Noisy spares are now left out first, and either kind only if one spare remains for every four seats, or half of the spares. That has only a unit test.

A spare sent a consumer back only if it had read through a plan there. One that came 15 to 20 s late was within the window, and stayed. `TestAReplayGoesToASpareAndBackAndOutlivesTheSpare` failed so once, since its backlog is about 21 s old.
Events now count as old from ten seconds.

## Not taken

| Option | |
|---|---|
| An eighth of the cache for a fetch | Two groups of four took 7.5 s, but one consumer 6.1 where it took 3.6 |
| Room of their own for the GETs of preloads (`3351c862`, on the branch `behind-preload-room`) | No gain beyond the noise, with or without the fourth change, for up to 80 MiB more |
| More GETs in flight | Argued only. It would raise the ceiling, and the bill and the CPU with it |
| A horizon in seconds, from each partition's estimated lag | Argued only. It needs a rate to size it and rules for transactions and stragglers. A budget of bytes needs neither |

## What is left

- **Consumers do not keep step with each other,** though they [now share GETs](consumers-out-of-step.md). With one lane for each of 64 consumers, runs took from 4 s to never, before and after. The longest came only with the gap that a GET may span left at its full size, which is eight times too wide for this model.
- After one power loss of the catalog with the first change, one cell's events were still 40 to 58 s late a minute on. Its seats sent nobody to a spare, had held producers back, and acknowledgements went on for 8 s after the load had ended. So that is probably the producers' backlog.
- A usual second's p99 at the plain peak is untouched.

## Wrong guesses

- **That the pace held them.** It allows 2.25 times what is written, and they read only as much as was written.
- **That a partition which is behind always moves on.** The first version starved a consumer's other partitions for as long as it retried some. A second reader of the change found that.
- **That the age of a cached unit shows who stands still.** Under pressure it is evicted and loaded again, and never gets old.
