# Late consumers share their GETs

**Status:** stands.

**The problem.** [One consumer's lanes](catching-up-in-step.md) catch up in step, but a group's members do not. Each has a few lanes, and is behind by its own amount. So each loaded one or two blocks with a GET,
and each was allowed a quarter of the cache to load ahead in, however many they were.

It shows on one cell of three brokers with 900 MiB each, at 40,000 events/s over 800 partitions, on six cores. The tail cache then holds about four seconds, as a busy seat's does.
Of 48 consumers, 36 are stopped for 5 to 18 s each by [a patch to the load](set-aside/stop-consumers.patch), and go on together. For ten seconds they gained little, and their GETs took the processors from the producers.
When they happened to come into step, they were on time within two seconds.

**The floor** is one GET for each segment that somebody lacks: about 500 for each seat, beside the 1,500 that it makes for live consumers.

## The choice

The first consumer that comes to a segment also fetches the blocks that other late ones will come to within 20 s of the stream (`stream/read/shelf.go`). They wait compressed, in up to half of the replay cache,
and go when the last consumer has passed them. If they want more loaded ahead than there is room for, each gets the same part of what it wants.

Old and new alternately, when that room was still divided by their number. The second and third new runs also have [the fix for the tail cache's edge](bugs/stuck-at-the-tail-caches-edge.md). Every event was checked.

| | Before | After |
|---|---|---|
| On time after, s, to the next odd number | 17, 15, 17 | 7, 5, 7 |
| The seats' GETs since their start | 26,800; 20,900; 26,200 | 8,200; 6,800; 8,100 |
| Send to ack over the run, p99, s | 5.4, 5.2, 4.9 | 1.0, 0.6, 0.6 |
| The consumers that never stopped: the worst p99 of two seconds, s | 7.2, 6.7, 6.5 | 1.5, 0.9, 1.1 |

The final code took 5 and 9 s, with 7,200 and 8,000 GETs, and an ack p99 of 0.6 and 1.2 s. The two steps between, below, took 13 and 9 s in one run each, on a busier machine.

Six consumers that were 25 to 50 s behind, at 25,000 events/s with three spares, were on time after ten seconds, and the others' p99 stayed under 0.6 s. That is one run, with no control.

## Options

In simulated time: 32 consumers of a lane each, spread over eight of twelve seconds, with 240 segments that compress to about half. GETs, and MB read, in one run each. The shelf has half of the cache.

| Cache | 4 MiB | 8 MiB | 16 MiB |
|---|---|---|---|
| No shelf, but the room divided | 4,600; 38 | 3,478; 48 | 2,498; 37 |
| Whatever comes first gets the shelf's room | 3,045; 41 | 1,873; 41 | 960; 32 |
| **The same, but not a block that is in the cache for its only reader** | 2,695; 39 | 2,161; 38 | 1,015; 31 |
| The fuller the shelf, the sooner a block must be due | 2,385; 65 | 1,843; 65 | 1,030; 48 |
| Both | 1,855; 61 | 1,564; 58 | 1,023; 40 |

The last two save GETs only where the shelf is far too small, and read half as much again. Keeping all blocks compressed as they pass the tail was only argued: it would move the edge from 4 s to about 12, and cost every seat memory all day.

## Sharing the room for loading ahead

640 consumers of a partition each, which begin in step, eight seconds behind. The cache is a third of that, and nothing compresses. In simulated time:

| | Seconds | GETs |
|---|---|---|
| Before the shelf | 1.4 to 1.6 | 1,050 to 1,420 |
| Divided by the number of consumers | **7.4** | 227 |
| By what each wants, with a lane's blocks counted once for those in step | 1.5 to 3.0 | 880 to 3,750 |
| And no copy on the shelf of what those get from the cache | 1.4 to 2.9 | 770 to 3,680 |
| And a third of the room is not shared out | 1.4 to 1.6 | 380 to 590 |
| **And the shelf does not grow into what is being loaded** | 1.3 to 1.5 | 270 to 510 |

## What is left

- **A segment is fetched once only while the shelf has room.** That is 160 MiB, or about five seconds of a busy cell. Consumers that are spread further fall back on GETs of their own.
- **Catching up still takes processors from live traffic** where there are none to spare. With 36 consumers 15 to 45 s behind at 40,000 events/s, the six cores were full, producers were held back for up to 13 s, and all were on time after 25 s.
  That run had the shelf alone. The pace finds room by timing the catalog, and does not apply to a consumer under 20 s behind.

## Wrong guesses

- That equal shares are fair enough. Consumers of one lane load the same blocks, and a busy lane needs more than a quiet one. The runs on real processes had neither case, and looked fine.
- That many consumers out of step were what held the fleet back. Its load has about three consumers for each seat, so there it was more likely the edge of the tail cache.
