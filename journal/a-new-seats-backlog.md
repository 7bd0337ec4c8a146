# A new seat's backlog is no overload

**Status:** stands.

**The problem.** In [the plain run of the peak](where-the-time-goes.md), acknowledgements took up to 19 s after a cell's seat had moved twice. The third seat was on a quiet machine.
It took 230 MB in two seconds, began backpressure at a commit delay of 0.8 s, and its producers then waited about ten seconds each. It used 16 core-seconds more than usual, and had no twins for the 50 s that were measured.

Its predecessor had committed up to 190,000 events and answered almost none, so they all came again, and [each retry is compared](retries.md) with its original.

## Four causes

The first was reproduced. The others are read from the metrics and the code.

| Cause | Now | Alone |
|---|---|---|
| The seat knew one entry of each lane, which was two seconds old and had given few offsets. By that, originals from seconds ago seemed minutes old. So [the older entries were not recalled](loading-blocks.md), each partition got a plan, and each retry looked ahead through it | A reader that lacks at most 4,096 events is never taken for a replay | 160,000 retries behind a PUT of 1.6 s took 3.0 s of CPU for 6.7, and the last was answered after 2.3 s for 3.2. Two runs each |
| A new seat's consumers are always behind, which lowered the delay that sets a limit from 3 s to 0.5 | They do not count in a seat's first 8 s | Only a unit test |
| Retries kept their place in the window while their originals were read. A limit begins by emptying the window, so nobody got in | A request gives its place up when it is found to have retries. Memory still bounds them | Only a unit test |
| Three seconds of slow calls stopped twins for 30 | For 4 s the first time in a minute, unless the store refuses calls | Only a unit test |

Together, on one cell of brokers with two cores each, at 115,000 events/s: a seat hangs for 3 s and dies, and its successor dies with part of the backlog unanswered (`bench/successor` at `f02aa51d`, on the branch `tail-trials`). Three runs each:

| | Before | After |
|---|---|---|
| Runs with backpressure | 1 | 0 |
| Seconds of that seat's traffic that came over a second late | 5.8, 6.0, 10.7 | 5.6, 6.3, 7.7 |

So the median is no better, and only the bad case went. These processors are faster than the fleet's, and the backlog was smaller.

**Tried and dropped:** loading nothing ahead for a retry. It took 5.1 s of CPU for 3.0, and three times the GETs, since the look-ahead of the first serves the others.

## The seat whose reads took 805 ms

We blamed it for the events that were up to 11 s late in seconds 45 to 88. It had lost its seat in second 32, and answered no fetch in the measured time. Its reads were most likely such comparisons.
The late consumers name two other seats, on machines that had lost 16 and 20% of their CPU, and up to 40. Their GETs were on time. The consumers spent 74 to 94% of their time receiving, at 12 to 33 MB/s, where they needed 33.
So the way out of the machine was the limit, and no change to the read path would help. Compressed replies would, but not every client can read them. Such a seat [now leaves](vitals.md). It does not stay on time until then.

## Losers on a full link

A twin that has lost may go on for 400 ms, to keep its connection. On a link that was 90% full those took the room of the next calls, and more than one call in a hundred was late in 3 runs of 30.
They now go on only if the call was quick and the link has not been full for a minute. The worst of 60 runs then had 22 late calls in 3,000.
