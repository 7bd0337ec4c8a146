# The peak on separate machines, with claims

**Status:** a record of runs.

**The question.** Does the new write path carry 1.5M events/s in three zones, on 200 brokers and 40 compactors, from a cold start, with a p99 of 550 ms from send to consume?

One machine cannot say. The peak needs over 60 cores for the servers alone, and there every node is starved at once, no link has a delay, and the catalog shares its cores.
The last release passed every test on one machine and collapsed on separate ones, so the cluster is the one on which it did: 103 machines with 478 cores.

## The answer

**It carries the peak, and misses both promises of time.** In ten minutes all 900 million events were acknowledged, and none was lost, doubled or changed.
Send to consume took 447 ms at the median, 1,044 at p99 and 3,491 at p99.9, and at worst 28 s. An acknowledgement took 331 and 787. One table once lagged by 16.4 s.
The catalog is no longer the limit: 1,011 transactions a second, on 3.5 cores. The last release acknowledged 208,000 events/s on this layout, in one zone.

Every run offered 1.5M events/s from a cold start, and all of it was acknowledged while the run lasted. The machines were 3 ms apart, with their network in tunnels on their own cores.
Hosts took up to 53% of some machines' CPU, and which ones changed every few minutes. So the table has the median, over all load processes and periods of 2 s, of each period's figures.
Each row is one run, and differences of a tenth may be the hosts'.

| Code | Seen for | A usual period's p50 / p99, ms | The whole run |
|---|---|---|---|
| `ce309798` | 70 s | 471 / 811 | p99 1,005 ms, table lag 20.5 s |
| The same | 4 min | 484 / 899 | Stopped, with no verdict |
| Spare twins for a cold start, and a short probation | 45 s | 432 / 745 | Stopped |
| That, with `--puts-per-gib 4000` | 45 s | 385 / 641 | Stopped. 2,900 PUTs a second, against 1,800 |
| Defaults, but narrowing fourfold after 30 s | 3 min | 437 / 764 | Stopped. Not kept |
| `dcd1cd43`: sequencers stay while lanes move | 10 min | 442 / 752 | **p99 1,044 ms, table lag 16.4 s** |

## What we found

- **A cold cluster stays wide for too long.** It begins with 177 writers, whose allowance pays for a flush every 200 ms. After nine minutes 89 were left, which still flushed so. The targets assume 100 ms and twins, which about 30 writers can afford.
- **Narrowing faster did not help** (`trialGrowth` 4, `releaseTime` 30 s). Two broker machines were judged slow twelve times, the moves stopped after those verdicts, and after three minutes 175 still wrote.
- **Probation fed on the store's ordinary tail.** Without twins there were 2.4 cuts a second, and each put a writer on probation for 5 to 60 s. With 3.3 handovers a second beside that, 14% of claims were late.
  Probation now begins at 1 s, and is forgotten after 10. With twins and still sequencers too, 0.2% were late in the tenth minute. The three were not measured apart.
- **A wrong guess:** that more flushes alone would reach 550 ms. They gained about 100 ms, for 60% more PUTs.

**Not known:** how much of the tail is the hosts', and what made one event wait for 28 s. Even the best tenth of the periods had a p99 of 629 ms, so quiet hosts would not be enough.

**To try next:** narrowing that goes on past a verdict, in one move of whole bands; and why compactors are avoided so often (seven times), which probably makes the table lag.
