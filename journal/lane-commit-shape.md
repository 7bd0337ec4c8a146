# A lane has no head key

**Status:** partly. The comparison of an empty range stands, but for a band and not for a lane ([band-order](band-order.md)).

## The problem

An append to a lane must fail if anybody else has appended, even long ago. "Create entry N if it is absent" does not do that: once N is
trimmed, a stalled broker can create it again. Two shapes are safe:

- **Head key.** Compare the revision of a small head key; put the entry and the head.
- **Empty range.** Compare that no key lies in `[entry N, end of lane)`; put the entry. The newest entry is never trimmed, so
  a stalled broker always finds something there.

The second writes half the keys, but a range compare could be dearer than a point compare, and nobody had measured it.

## Measured

`BenchmarkLaneCommits` in `internal/node/catalog`: three members as processes on one 32-core machine and one disk; 1,000 lanes,
each watched; 1 KB entries; three outer conditions; each lane trimmed every 30 s; no conflicts. One 40 s run a row.
**The machine was busy with other work** (load average rising from 14 to 43), so trust the CPU more than the tail.

| Transactions/s × lanes in each | Shape | Done/s | p50 ms | p99 ms | Cores, leader | Cores, all three |
|---|---|---|---|---|---|---|
| 3,000 × 1 | **Empty range** | 2,971 | 5.6 | 60 | 2.64 | 4.71 |
| | Head key | 2,972 | 6.5 | 78 | 2.74 | 4.94 |
| 2,000 × 5 | **Empty range** | 1,940 | 12.0 | 213 | 2.96 | 5.37 |
| | Head key | 1,810 | 16.4 | 315 | 3.17 | 5.86 |
| 100 × 100 | **Empty range** | 100 | 11.3 | 90 | 1.52 | 3.03 |
| | Head key | 98 | 14.6 | 189 | 1.67 | 3.43 |

## The choice

The empty range: 5 to 12% less CPU, half the keys, and no row in which it lost. The gap is much smaller than the count of keys suggests.
What costs most is the number of transactions: the same 10,000 entries a second take 5.4 cores in 2,000 transactions, and 3.0 in 100.

Its drawback is that finding a lane's end is a reverse read, for which etcd loads every value in the range whatever the limit. The client
reads only keys in reverse and then fetches the one value, which takes two round trips.

## Found on the way: compactions queued up

History was first compacted every 2 s, on the guess that small steps are gentle. Under 10,000 entries a second the database should have
levelled off near 550 MB, and it passed 1.5 GB in a little over two minutes. etcd's compaction reads every live key however little it removes, sleeps between batches,
and queues requests that come meanwhile. Three runs of 60 s, side by side, on the same busy machine:

| Compaction | Finished | Seconds compacting | Database MB | p99 ms |
|---|---|---|---|---|
| Every 2 s | 12 of about 25 asked for | 35 | 763 | 222 |
| **Every 5 s, unless one is under way** | 4 | 18 | 640 | 202 |
| The same, in batches of 5,000 keys and not 1,000 | 9 | 15 | 540 | 275 |

We took the second: it cannot queue, and we have disk to spare but not latency. It follows that the cost of compaction grows with the entries that are
kept, so trimming lanes sooner is the way to make it cheaper. Since ce9c550 a database that is neither small nor near its quota is
compacted every 20 s ([generator-cpu.md](generator-cpu.md#the-catalog)).
