# The peak on separate machines, with claims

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

## Second question: the narrowed cluster

With [narrowing in one move](narrowing-in-one-move.md), do real clients follow from 177 writers to 24, and do those carry 64,000 events/s each over real links within 550 ms?
No run has got that far. Three such writers on one machine had a p99 of 427 ms at two thirds of that load, but 24 of them do not fit there.

| Code | Seen for | A usual period's p50 / p99, ms | What happened |
|---|---|---|---|
| `e2927751` | 2 min | About 540 / 1,050, in one load process | It never began to narrow. Stopped |
| That, narrowing without calm | 140 s | About 600 / 2,100 | Hosts took up to 69% of five broker machines. [Their writers got no relief](weak-writers.md), and tables lagged by 41 s. Stopped |
| `373b7191`, with weak writers relieved | 160 s | About 600 / 1,400 | It narrowed from 199 writers to 34 between seconds 61 and 106, and brokers went from 37 cores to 30. Hosts took 20 to 61% of twelve broker machines and eleven of the load's. Tables lagged by 35 s. Stopped |
| `790f3bbb` | 170 s | About 465 / 830 | The compactors' ten machines were 94% busy, and tables lagged by 44 s. Stopped |
| That, with the compactors on twenty machines | 10 min | About 465 / 790 | All 900 million events were acknowledged, and none lost. Tables lagged by 12.8 s. **The whole run's p99 was 31 s** |

These runs also showed a bug in the generator. Each of 30 processes gave its two readers the same two zones, so in every run so far one zone served no consumer, and the others half as much again as they should.
That was mended before `373b7191`, and made the load easier for two zones.

### The answer

**Clients follow, and the cluster narrows to about 30 writers in 105 s. It does not reach 550 ms.**

- **The 31 s is one machine of the load's.** Its host took 55% of its CPU throughout, and it has a thirtieth of the events. The other 29 lost at most 13%, and their usual period had a p99 of 699 to 1,004 ms.
  But 8 to 50% of their periods were over a second, and the worst took 15 s. An acknowledgement took 339 and 1,072 ms over all 30. So the promised second is not shown either.
- **The median is 180 ms above that of one machine.** In the third minute a PUT took 136 ms on average, a GET 117, and a claim and a commit 13 each. Segments of 1.2 MB go twice through tunnels that carry about 150 MB/s.
- **A wrong guess:** that fewer writers would be quicker. Once 177 could pay for frequent flushes, their median was 428 ms, against 445 to 485 for 30. Narrowing saves PUTs and a fifth of the brokers' CPU, and no time.
- **Lanes never came to rest.** The planner moved some every 25 to 45 s, and each move makes events late. Probably the hosts change how busy a writer seems, by which its events are weighed.
- **Moving a busy compactor's bands feeds on itself.** With full machines, 16 verdicts in two minutes had a fifth of all rows folded twice. With room there was one verdict in ten minutes. The fold gauge's floor has since gone from 1.5 to 4 s, which was not run here.
- It took 24,300 events a core-second, against 28,100 on other hosts in the first run of ten minutes. Loading `live` took 2.0 and 5.1 s, and a replay read 2.7M events/s.

**To try next:** moving lanes for balance only when a writer is over its capacity; smaller segments side by side; and bounding the bands of a compactor's machine, whose loads differed twofold.
