# A late GET asks for the twin, and the catalog leaves members that stall briefly

**Status:** stands.

**Problem.** A store node or a catalog member that loses half its CPU in short stalls should be passed over within 5 s, as [a seat is](vitals.md). The existing rules were made for nodes that are slow all the time.

All figures are the median of each second's p99 from send to consume, at 20,000 events/s in three zones with four store nodes. Calm is about 400 ms.

## A store node

Stopped half the time for 20 to 250 ms, it was never avoided: any answer on time clears an endpoint's strikes. Twinned PUTs went round it by themselves. GETs could not, since every attempt under one name ends on one node.

| Option | Result |
|---|---|
| Three strikes in a row, as before | 542, 528 and 556 ms, for as long as the fault lasted |
| Avoid an endpoint by its share of late attempts | Argued. That is about a third, against 8%, which takes some 40 calls to tell. A seat at the peak makes two a second to each of 20 nodes |
| Send a GET's twin to the other copy | Argued. The PUT that lost lands after the winner, so a fresh segment's twin would often be missing |
| **Send the first hedge to the other copy** | 458, 487 and 496 ms, with no delay for detection |

That is about half of the harm. The node still gets its share of calls, and a segment without a twin gains nothing. If the other copy is missing, short or damaged, the named one is read.

## The catalog's leader

| Fault | Before | Change |
|---|---|---|
| Stopped half the time | Replaced after 4.4 s, in one run | It counts as slow from 50 ms, not 100, so a good second clears it less often |
| Stopped for 80 ms of each 100 | Never replaced, in four runs. It added from next to nothing to 300 ms | That, and probes at uneven times |

**Wrong guess:** that the threshold alone kept the second. At 50 ms it stayed too, in four runs of four. Each probe was answered as the leader began to run, and the next came exactly two periods of the quota later.

That is read from the code. Neither change has been timed on real processes with the probes uneven.

## The member in a node's zone

With `--catalog-zones`, reads and watches left it only for a delay of 300 ms. Now three reads in 4 s that take 50 ms, and four times a commit, do too.
With the member stopped half the time, three runs each showed no clear harm before, and so no gain. It stays because a seat is judged by its calls to the catalog, and would otherwise be blamed for its zone's member.
