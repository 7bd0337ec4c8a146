# The waits of a calm second: closer flushes are the best buy, and the bill has room for few

**Status:** stands.

**The problem.** At the peak a usual second has a p99 of 623 ms, the aim is 500, and [the limit](where-the-time-goes.md) is 322. Seats compute a quarter of the time.

## What the stages are

From the metrics of 50 seats in that plain run:

- **Twins do go, and at once:** 8.0 for 8.7 PUTs a second. A PUT takes 108 ms and 21 ms a MB, where the quicker of two draws takes 85 and 10. A GET has about 14 ms and 10 a MB beyond its draw.
  We take that for the stand-in's syncs and the tunnel, since the client's own time for the call is the whole stage.
- **`gather` is the longest wait of a flush,** so it is the gap, and an event waits half of it. Its p99 of 241 comes from light seats. Full ones had 101 to 123 ms, the halves of split cells 121 to 137, and two with under 6,000 events/s 162 and 176, mostly without twins.
- **One wait is in no stage.** A producer has five requests in flight and sends one every 50 ms. An answer that takes two gaps makes it miss a flush.
- **A busy cell's consumer needs 33 MB/s on its one connection,** and late ones got 12 to 35. So a reply of 2 MB probably takes 30 to 60 ms there, which one machine does not show.

## The options

A model of one cell: ten producers a seat with that window, claims and GETs in order, the `standard` store with the overheads above, and 11 MB/s of segments a seat. It is `bench/waits` at `f02aa51d`, on the branch `tail-trials`.
Each row is 40 simulated minutes with one change. Cost is a seat's requests a second, priced as PUTs, with the compactors' GETs. About 30 is what $0.009 a GiB allows 39 seats.
It has no stolen CPU and no slow reply, and is 20 ms under the real median and about 100 under the real p99. On one machine it is 14 ms over. So only its differences count.

| | p50 | p99 | Cost |
|---|---|---|---|
| As it was: a flush every 102 ms, two PUTs, three GETs | 362 | 504 | 27.9 |
| **Every 95 ms** | **354** | **489** | **30.0** |
| Every 90; 75; 50 | 350; 336; 316 | 485; 467; 436 | 31.7; 38.0; 57.0 |
| Every 90, with two GETs; with one | 357; 381 | 497; 579 | 29.9; 28.3 |
| Four GETs | 359 | 500 | 29.5 |
| Three PUTs; and every 150 ms | 350; 398 | 482; 545 | 37.7; 25.5 |
| Every 75 ms, with the twin 75 ms late | 364 | 520 | 36.7 |
| The third PUT after 130 ms, not 170 | 362 | 504 | 28.4 |
| A cell's seats flush in turn; together | 360; 369 | 500; 514 | 27.9 |
| Entropy coding in all blocks | 349 | 490 | 27.9, and [about three cores](a-seats-cpu.md) |
| A commit of 8 ms, not 15 | 353 | 493 | 27.9 |
| Encoding and claims in 5 ms, not 12 | 353 | 494 | 27.9 |
| Producers with no bound on requests in flight | 352 | 475 | 27.9 |
| Segments whose PUT took over 180 ms go straight to the mates | 354 | 484 | 27.6, and about $0.002 a GiB between zones |
| All segments go straight to the mates | 274 | 409 | 23.2, and $0.018 a GiB |
| A seat with 4 MB/s, every 135 ms; every 180 | 349; 397 | 497; 590 | 20.9; 15.7 |

**The choice** is a flush every 93 ms for a full seat, which should bring the bill to $0.0088 a GiB. Both that and the gain are computed, since only separate machines have seats that the allowance binds.
The change adds about $0.0005. A later run without it, whose starved consumers made 1,700 more GETs a second, was at $0.0093 already.
One cell on one machine flushes every 90 ms either way, and had a usual p99 of 379 to 444 ms before and 382 to 389 after, in three runs each.

**What stands in the way of 500** is the bill: 25 ms more would cost a quarter more. After that come the replies, since cells are cut by what is written and not by what is read. Fourteen seats served almost nothing, and seven over 85 MB/s.

## Wrong guesses

- **That a GET could begin before its PUT is answered.** The stand-in looks for the object when a request arrives, and S3 promises nothing else.
- **That the third GET should pay for more flushes.** It buys more than they do.
- **That staggered flushes would remove the wait for earlier claims.** The PUTs' spread is wider than a third of the gap.

## An idle broker

The quieter half of the peak's spares took 0.03 cores each. By their profiles, a third of that answers the load's own checks: a scrape every 2 s, and probes of offsets and tables.
Two goroutines looked for a new era every 100 ms, and now wait for one. An idle broker of twelve went from 8.4 to 5.8 thousandths of a core, and the three quietest under a light load from 16 to 14. That is one pair of runs at the same moment, with other changes of the day in it.

The aim of 0.01 is missed. The largest part that is left is the watch of `cluster/`. Each stamp and its confirmation wake every node: seven times a second in that small cluster, and by our estimate 26 at the peak.
Nodes must hear of stamps to notice a catalog that was put back, and moving the confirmation out of the watched range changes a format. Neither was tried.
