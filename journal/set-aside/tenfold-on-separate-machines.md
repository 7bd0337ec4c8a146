# All of tenfold's counts, on separate machines

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The question.** Does one cluster keep every promise with 200,000 partitions, 5,000 topics, 50,000 producers and 2,000 groups, at a fiftieth of the events?

One machine cannot say. It has carried a tenth of those counts, and all of them make about 400,000 connections.

## The answer

**No.** At a 150th of the events the cluster carried all the counts, and none of 15 million events was lost, doubled or changed. But both promises of time were missed, by far.
A fiftieth was tried only before the fixes below, and collapsed.

Each row is one run, with 36 brokers in three zones and 30 load processes. The network runs in tunnels on the machines' own cores, and hosts took up to 43% of some.

| Run | Cores: all; brokers | Events/s | Differs by | Outcome |
|---|---|---|---|---|
| 1 | 204; 72 | 300,000 | | 7 s late after 10 s, and no recovery in 90. Stopped |
| 2 | 298; 144 | 100,000 | `--writers all`, thin segments fetched whole, and a gentler generator | 3 s late after 10 s, and 17 after 30. Stopped |
| 3 | 298; 144 | 100,000 | Whole bands for new topics | Ran its 150 s and all checks. Send to consume 1,245 ms at the median, and 27 s at p99. One table lagged by 80 s |

The generator's changes make the load easier, and not Tarn better. Producers connect before the traffic begins, as groups do. And 120 tables are polled in all, where 1,920 had made 3,840 loads a second.

## What we found

- **Every writer had a part of most bands.** Each new topic was dealt out by itself, and thousands were new. A broker followed over 400 bands where 58 would do, and each member of the catalog sent over 100 MB/s from the first second.
  Now, once there are eight bands for each broker, further ones are placed whole. That is the only change of ours between runs 2 and 3, in which a segment had 60 bands.
- **A GET for each band of each segment.** The entries of one segment come from dozens of sequencers, further apart than the 6 ms for which a GET waits. A segment of tiny blocks is now fetched whole at its third request.
  Brokers made 16,000 GETs a second in run 1, and 300 early in run 3. Both changes and the lower rate have a part in that: this one was not measured by itself.
- **A wrong guess:** that run 1 failed because its brokers' machines were full. They were, but twice the cores at a third of the rate failed in the same way.

Run 3 took 28 cores of brokers, 7 of compactors and 5.9 of the catalog, with 1,865 PUTs, 7,766 GETs and 1,383 transactions a second. That is under four times [a tenth of the counts](ten-times-larkfield.md), for 3.3 times its events.
The largest broker had 2,235 MiB. Compactors made about 1,550 PUTs a second and 300 to 500 hedges, so **1,500 was missed** in these first minutes, with every table's first commit and 500 first compactions.
Creating the 5,000 topics took 8 to 11 s, and registering 4,300 schemas 122 to 156 s.

## What is left

- **The catalog is busy with reads**: 7,300 to 8,700 a second, and commits take over 60 ms. Writers answer that by flushing once a second, which is the median.
  By the profiles, brokers mostly read tables' roots to confirm their starts, and compactors read each table twice for each file, and once more for its watch. Those should be read together, by band.
- **Nothing settles.** Sequencers changed 18 to 31 times a second, and the catalog's leader three times. We did not find which of those made the tail.
- **The lag of 80 s** probably came at the end, when all 5,000 tables were loaded for the first time at once. One process saw 59 s then. Such a load gave up after 8 s, and now waits 20. That was not run again.
- **A collapse feeds itself.** Followers, sequencers and FindCoordinator each read again by themselves, 14,000 times a second, and every client's Metadata waits for the catalog.
- With `--writers auto`, so few events would narrow to writers that cannot hold the connections. That was not run.
