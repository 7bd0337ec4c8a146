# A watch that is far behind is ended

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** At [the peak](faults-at-the-peak.md), twelve seconds after one broker machine's link was capped, the catalog's commits took a second, and every event was late for nine.
That machine's reads of the catalog had just begun to time out. A node watches from the revision that it has read, so its watches began ten seconds back.
etcd serves such a watch by reading every change since, to any key, under the lock that commits need. It does so again each 100 ms while any watch is behind.
That this caused the stall is inferred from the logs and from etcd's code. No profile was taken in those seconds.
**That guess was at best half right:** with the change below, a capped link stalled the fleet again, for five seconds.

| Option | |
|---|---|
| The node gives up a watch whose read took long | Only argued. It would serve an outside etcd too. But the request itself crawls through the link, and a quiet catalog would be refused for nothing |
| Admit late watches together, every few seconds | Only argued. Each such pass still stalls everybody |
| **The member ends a watch that begins, or falls, 1,000 revisions behind** | Built. Every watcher already reads afresh when its history is compacted |

`BenchmarkCommitsBesideLateWatches` keeps eight watches 5,000 commits of 6 KiB behind. In three alternating runs on a busy machine the longest commit took 44, 37 and 31 ms before, and 6, 3 and 6 after.
The fleet's machines are slower, and keep up to four times that history.

**The cost.** A node whose read of the catalog takes longer than 1,000 commits polls instead, at most once a second. An etcd of the operator's own is not protected.
