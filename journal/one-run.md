# A node's parts belong to one run of the catalog

## The problem

A catalog that is rolled back by a few seconds is rolled forward, and goes on. It then gives out revisions that the lost history has used.
A node that stayed up [mixed the two](bug-node-outlives-a-short-put-back.md) in its caches and its waits.
A load of `live` did so within one request: it read a table at a revision of the lost history, read the lanes at that number in the new one, and answered with two of four rows.

Two smaller faults let reads through before the catalog was rolled forward. A seal of loss cleared every lapse, as a restore's seal does. And five seconds of failing writes excused a lapse for all reads.

## Options

| Option | Outcome |
|---|---|
| Stop only if the node has seen a lost revision | Not built. A restart soon writes past the highest revision seen, and a watch carries no incarnation |
| Give each cache a way to be emptied | Not built. Every new cache would have to remember it, and so would every request under way |
| Exit at a new incarnation | A six-line trial closed both bugs. But it needs a supervisor, whose backoff adds to the outage |
| **Stop all parts at a new incarnation, and join again in the same process** | Built. Nothing is carried over, so nothing can be forgotten |

## The choice

- `cluster.Cluster` of a broker or a compactor never adopts a second incarnation (`state/cluster/run.go`). `node/rejoin` then makes the node's parts again, and keeps its listening sockets.
- The old parts first check the new run against the bucket, and answer nothing meanwhile. Only they may know of a revision or a stamp that proves a loss.
- A read at a given revision fetches the incarnation at that revision. Another one gives `ErrCompacted`, after which callers start again from the newest state. This also holds for tools, and for a revision that another broker names.
- Fetches, ends and `live` read through `EventCatalog`, for which no lapse is excused. Other reads still pass after five seconds of failing writes, since only a node that reads can make room in a full catalog.
- A break of all connections, or a silence, ends no run. It is a lapse, as before.

## What it costs, and what is left

- Clients' connections are closed, the cache of blocks starts empty, and the parts' counters start from zero.
- Every node repeats the checks of a start: listings of the images and marks, and up to two seconds for a knock that nobody answers. That was not measured with hundreds of nodes. With four, [writes resume after 8 to 10 s](runs-level-6-faults.md#a-restart-of-the-catalog-was-slow).
- Rolling forward is unchanged: 16 bands at once, after one listing and up to 512 trailers at once. It took 20 to 34 s at a million events a second and more. Where that time goes has not been profiled.
- Doubts and lapses are still two mechanisms, and the code for an etcd without an incarnation is still there.
- A catalog that is put back together with its members' memory has no new incarnation. Only a lapse covers that, and the node keeps its caches. This was argued, and not run.
