# Did the tables get dearer, or the hosts slower?

**Status:** a record of runs.

## The problem

Two runs with [200 brokers](runs-fleet.md), on different machines, differed by more than noise. From `18e663c` to `3b839bd` compactors went from 9.8 to 14.8 cores, brokers from
38.7 to 46.8, a `live` load from 2.3 to 5.8 s, and GETs from 2,783 to 3,127 a second. There were 169 commits between them.

## Both on one machine

Alternately on 32 cores, with as much for each broker and compactor as there, and each commit's own generator:

    TMPDIR=/dev/shm NICE=0 GOMAXPROCS=8 bench/run --brokers 50 --compactors 10 --grace 20s -- --scale 0.25 --duration 80s --retention 90s --seed 12

| Commit | Waited for the host, core-seconds | Cores: brokers / compactors / catalog / generator | `live`, p50 / p99, s | GETs a second | Send to consume p99, ms |
|---|---|---|---|---|---|
| 18e663c | 492 | 8.9 / 5.3 / 1.9 / 5.0 | 2.1 / 2.5 | 758 | **2,503, late** |
| 3b839bd | 494 | 10.8 / 4.3 / 1.6 / 4.1 | 1.4 / 1.8 | 727 | 646 |
| 18e663c | 318 | 9.8 / 5.3 / 1.9 / 5.2 | 1.8 / 2.2 | 745 | **1,498, late** |
| 3b839bd | 4 | 11.7 / 3.8 / 1.8 / 4.0 | 1.0 / 1.2 | 876 | 495 |
| 18e663c | 23 | 11.3 / 4.8 / 2.1 / 5.3 | 1.2 / 2.1 | 900 | 752 |
| 3b839bd | 15 | 11.6 / 3.7 / 1.8 / 4.0 | 1.1 / 1.2 | 748 | 497 |

**The later commit's compactors are a fifth to a quarter cheaper, and its loads are faster.** Its brokers cost 2% more in the one quiet pair. In the other two the older
commit was late, and a late broker gets larger requests, which cost less. Three pairs at scale 0.08 with 16 brokers, on a busy machine, agree: compactors took 1.15, 1.09 and 1.13 cores before and
1.01, 1.04 and 0.91 after, and brokers 2.11, 2.17 and 2.12 against 2.06, 2.08 and 1.72.

The generator and the catalog serve as controls. On one machine the later generator takes 0.76 times the CPU, and among 200 brokers it took 1.04 times; the catalog takes 0.88 times, and
took 1.25. So the later run's cores did about 1.4 times less in a second. That covers the brokers' rise, but the compactors' would need twice. We have not explained the rest.
What one machine cannot show is a cause that needs the network, or memory that has never been touched: ours was touched once before the runs.

## The GETs

They differ by a fifth between runs of one commit, for both commits. A compactor makes five a second for each broker that has lanes in a band. We ran the routing's functions alone, on
200 brokers and a skew like Larkfield's: there are 314 such pairs at first, and 428 to 436 after one rebalance, which is 1,600 and 2,200 GETs a second. Hedges add 8% on a calm store,
and may add 30% where requests are slow. So when lanes move, and how steady the store is, would account for the spread. The runs did not record either, so that is not shown.

## Wrong guesses

- Rendering each row back was put in again between the two commits, and was our first suspect. But `18e663c` had it too, and it is 8% of a compactor.
- An idle node now gives its memory back, but only if it allocates under 8 MiB in ten seconds, which no node under load does.

## What came of it

A `live` load [no longer rests on one broker](large-tails.md), and the peak of table lag in both runs turned out to be [bands that moved](assigning-bands.md#moving-without-a-pause).
