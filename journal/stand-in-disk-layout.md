# How the stand-in store lays out its disk

**Status:** stands.

## The problem

The stand-in must never be the reason that a measurement is slow: it should carry 400 MB/s and a few thousand requests a second
inside its profile's latency. The first layout (9aaba80) received each body in one folder and renamed it into another.
`BenchmarkStore` showed 886 MB/s for 2 MiB PUTs, but only 1,273 PUTs/s of 16 KiB, with a p99 of 2.2 s in spite of hedging.

## Options

A small program did only a PUT's file operations (create, write 16 KiB, sync, rename, sync the folder), 4,096 times, twice each.
The disk was ext4 with no journal, and the machine was very busy, so only the ratios mean much.

| Layout | At once | PUTs/s |
|---|---|---|
| One folder for drafts, one for objects | 512 | 787, 704 |
| The same, with fewer at once | 32 | 999, 688 |
| 64 folders, each draft beside its object | 512 | 4,140, 3,550 |
| The same, with fewer at once | 32 | 2,673, 2,592 |

## The choice

64 folders, with no limit on how many PUTs run at once (56e9330). Linux lets a folder take one change at a time, and a file
system one rename between folders; we changed both together, and did not measure which mattered more.

One store process on `standard`, through the hedging client, one run each on the same busy machine:

| Call | At once | Calls/s | MB/s | p99 ms | Store CPU ms a call |
|---|---|---|---|---|---|
| PUT 16 KiB, first layout | 512 | 1,273 | 21 | 2,184 | 5.4 |
| PUT 16 KiB, 64 folders | 512 | 3,407 | 56 | 430 | 1.7 |
| PUT 2 MiB, first layout | 64 | 422 | 886 | 339 | 9.5 |
| GET 2 MiB, first layout | 64 | 448 | 939 | 325 | 1.8 |
| GET 16 KiB, first layout | 512 | 4,290 | 70 | 279 | 0.5 |

The last three rows are bounded by the profile's latency and the number of calls at once, so they are not the store's limit.

## Wrong guess

We suspected that hundreds of threads were fighting over the kernel's locks, and that a limit on them would help. It did nothing
for the first layout, and slowed the second by a third.
