# Keeping goodput under overload

**Status:** partly. The window stands. Producers now yield to late consumers only on a broker that lacks CPU ([open-flushes](open-flushes.md)).

## The problem

Only memory and a very slow store limited what a broker read. Three brokers on links of 200 Mbit/s carried 24,000 events/s. Offered 72,000 at `ed0a052`, they acknowledged 30,071 and
consumers got 1,857. Producers have many connections and consumers few, so producers took the link. Consumers then fell out of memory, and the broker read the store over the same link.

Full cores did the same. On nine cores offered 750,000 events/s, a broker read 2.8 GB from the store to send 0.57 GB, and 9 to 13% of its time went to comparing retries with what it had
stored after their clients had timed out.

## The choice

`stream/intake` keeps a window of bytes between a Produce that has been read and its commit. There is none until commits are slow. Then a probe empties the path for one round, to tell a queue
from a slow store, and each round scales the window by target/delay. The signal is the broker's own, so no client can set it.

## What was tried

*Model* is `intake/model_test.go`: goodput as a share of capacity, at 1.33 and 3 times that. *Links* is the three brokers above: goodput at 36,000, 48,000 and 72,000 offered, one run each,
on a machine whose load average was 60 to 250. Each row adds to the one before.

| Step | Model | Links |
|---|---|---|
| No limit | 45% for the link or the cores, 21% and 0% for the catalog and the store (at 3 times) | 13,844 / 2,476 / 1,857 |
| A window by delay, given up when two cuts do not help | 68 to 94% | 11,919 / 12,917 / 15,162, with the old health checks |
| Admissions paced, with a target of 3 s while consumers keep up | 38 to 95%: it swung between an empty path and timeouts | |
| One target of 0.4 s, and gentler cuts | 30 to 92%: in a deep queue, halving the window does not show in the delay | |
| A probe that empties the path; a quartile of bytes, not of commits; 0.5 s | 81 to 90% | 10,024 / 8,797 / 6,883, with the old health checks |
| The same, with bounded health checks | | 17,135 / 17,461 / 23,548 |
| A target of 0.25 s while a consumer is starved | 83 to 93% | 31,088 / 16,708 / 19,428 |
| No trust in a probe while producers fill the link | | 29,618 / 26,835 / 10,803 |
| The pace leads, and the window may be overfilled by half | 85 to 97%, from 78 to 92% | 18,013 / 15,988 / 25,360 |
| Shedding at 3/4 of a request's timeout; hearing of a starved consumer during the write | | 30,792 / 26,965 / 21,720 |
| Cutting whatever the delay while half of the consumers fall behind | 81 to 97% | |

Four of the five figures that fell below 20,000 in the last four rows of links came from runs in which the health checks avoided a full broker. Goodput above 24,000 is possible because an overloaded broker sends no twins.
A target of 0.65 s gave the store and the catalog 94 to 96%, but came late enough for two runs in four at 78%.

Eight modelled brokers that share one store get all of its capacity, each at least 11 of its 12.5%. With a store that takes 1.5 s for all, or a slow consumer, no request waits.

## Full cores are better, and not solved

Eight brokers, four compactors and the load on 32 cores, which carry about 1.1M events/s. Acknowledged / read a second, from 10 to 50 s, in alternating runs:

| Offered | `ed0a052` | With the limit |
|---|---|---|
| 2M, before the last row above | 243k / 30k, 435k / 266k, 656k / 568k | 1,240k / 342k, 653k / 179k, 732k / 243k |
| 1.5M, with it | 298k / 304k (its host took a sixth of the time), 782k / 574k | 1,092k / 718k, 911k / 852k |

The first row's means are over uneven intervals, since the load itself stalled. Both sides include all other changes between the two commits.

Cores that other programs share hardly delay a commit: it stayed near 0.25 s while consumers fell 20 s behind. The memory for the tail lasts two or three seconds at such rates. And a fetch does not wait for
the partitions that are being read from the store, so a starved consumer got quick replies and looked healthy. Union reads took 17% of a broker's time meanwhile, and nothing holds them back.

## What it costs

A mutex, twice for each request and once for each lane's commit and each fetch; that was not timed. A store that takes over 3 s for all gets a probe now and then, which stops producers for two round trips.
A shed connection's requests cross the network twice.

## Wrong guesses

- That a short delay is enough for consumers. At 0.5 s they still starved, since TCP shares a link by connections.
- That a probe empties a link. The kernel goes on filling the producers' sockets, megabytes each.
- That holding producers back is enough. Forty of them with 5 MB each wait longer than their timeout, and half of the work was then done twice.
- That this could replace `ingest/hold.go`. That bounds the number of PUTs, which a window of bytes does not, so it stays. A store that is short of requests and not of bytes was not tried with both.

## On cores of its own

The last row's first run on links had five cores of a machine with a load average of 350, and failed: 19,018 at 24,000 offered, and then 8,238, 5,466 and 2,084, with five brokers avoided.

That was the machine. The runs below had eleven cores at the highest priority, on a machine that was otherwise full. Each cell is one cluster: acknowledged / read a second, from 30 to 90 s. All runs are listed.
The links carry about 30,000 events/s, and not 24,000, so the usual check (80% of the goodput at 24,000) is an easy one.

| Offered | The last row | With small sockets, and the surge taken from arrivals |
|---|---|---|
| 24,000 | 24,149 / 24,011; 23,913 / 23,905 | 25,067 / 24,059 |
| 30,000 | 31,342 / 30,254; 30,640 / 29,287; 28,491 / 28,782; 29,850 / 30,612 | **25,236 / 22,635, with a broker avoided**; 31,791 / 29,942; 29,377 / 29,054 |
| 36,000 | 31,131 / 30,865 | 30,404 / 28,677 |
| 48,000 | 30,809 / 29,734 | 22,902 / 28,911 |
| 72,000 | 20,953 / 24,888; 21,251 / 25,131 | 31,924 / 31,648; 22,663 / 29,402 |
| 96,000 | 22,334 / 23,515 | |
| 144,000 | 19,554 / 23,084; 21,649 / 22,710 | 30,635 / 32,531 |

One more run had small sockets alone, beside 240 other nodes that stopped it for seconds: 15,546 / 14,963 at 30,000, with a broker avoided, then 24,510 / 20,579 at 48,000, 25,044 / 25,711 at 96,000 and 23,645 / 23,807 at 144,000.

- **Small sockets.** In a deep overload a third of each link carried nothing that the broker counted. A connection that waits goes on filling its socket, and when it is shed that is lost. Under a limit a producer's socket now holds 128 KiB.
  From 72,000 up, consumers got 29,400 to 32,500 where they had got 22,700 to 25,100. Acknowledgements still fell to 75% of capacity in two clusters of four from 48,000 up, while consumers caught up.
  The price is that a distant producer sends at most that much in a round trip, until its first request after the limit.
- **The surge.** The broker of the crowded run was avoided while a backlog filled its link, two seconds before its commits showed a surge. Arrivals show it at once. Only a unit test shows this by itself.
- **Still open.** At 30,000 a broker with twice a peer's events had uploads of 289 ms against 116, and was avoided, before anybody waited for it. Excusing every broker whose traffic is a little above its usual would also excuse sick ones, and was not tried.
- **Full cores, in the model.** With 2.5 s of memory and four times the cost for older events, goodput is 21 to 62% in nearly every overload. The limit comes some twenty seconds after the overload, when consumers have left memory.
  Cutting while they catch up, a lower floor, and cutting in every round all left the first 50 s under 65%. The limit has to come sooner, perhaps from the age of what consumers read beside the age of the memory.
- **A limit that comes sooner.** Setting it from 0.5 s, and not 3, gave that model 94 to 97% in all six overloads. Doing so only once a consumer is a second behind gave 21 to 96%, and held producers back on a store that is merely slow.
  Doing so only while the broker waits for processors [showed no gain on real processes](second-lease.md), in one noisy run of 20 brokers. It was not tried on the eight that show the bug, and is not in the code.
