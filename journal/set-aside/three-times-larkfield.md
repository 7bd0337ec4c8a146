# Three times Larkfield

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The question.** Do 200 brokers and 40 compactors carry 4.5M events/s over 60,000 partitions, and recover from twice that for a minute? If not, what gives way first?

At the peak the machines used 170 cores, with their tunnels, the store and the load. So this needs 500, and twice that for the minute.
We expect the catalog's leader to be the limit: it already sends 80 MB/s, and a machine's tunnel carries about 200.

## The answer

**The writers, the catalog and the tables carry it. The consumers fall behind, so the promise of a second is broken.** The doubled minute was not run, since the usual rate did not hold.

One run of two minutes, from a cold start, at `359dda47`, with TLS and logins. It had 255 machines with 1,134 cores: two brokers on each of 100, a compactor on each of 40, 50 store nodes and 50 load processes.
It was ended 45 s after its load, while consumers still read. So **it has no verdict**, and its final checks never ran. The checks during the run logged no violation of a promise about data.

| | 1.5M events/s, narrowed | 4.5M, not narrowed |
|---|---|---|
| Acknowledged | all | 4.49M a second |
| Send to consume in a usual period, p50 / p99 | 440 / 750 ms | 1,050 ms / 3 s at first, and 43 s in the end |
| Table lag | 8 to 12 s | 8 to 15 s, and 24 s after the load |
| Cores of brokers, compactors and catalog | 32, 22 and 3.8 | 88, 55 and 6.2 |
| Events a core-second | 25,600 | 30,000 |
| Catalog: transactions, and MB written, a second | 1,030 and 12 | 2,100 and 33 |
| Sent by the catalog's leader, MB/s | 81 | 196 |
| A commit, p50 | under 32 ms | under 32 ms |
| Produce requests a second | 38,000 | 813,000 |

Hosts took 20 to 41% of seven broker machines, four of the store's, two of the compactors', two of the load's and one of the catalog's. The median machine lost 3%.

- **A wrong guess:** that the catalog would give way first. Its leader's link was nearly full, but commits were no slower.
- **A consumer that has left the brokers' memory does not come back.** Each must read 90,000 events a second of 1,200 partitions, and gets 20,000 to 90,000 from table files. The slow first seconds were enough to push many out.
  More consumers would each have less to do, but the generator has at most 50 processes. Whether the brokers or the generator limit that catching up was not found.
- **Twelve brokers then held their producers back for nothing.** They took those consumers for starved, and cut what they admit to a third, while their commits took 140 ms and most of their cores were idle. Some events waited 100 s.
- One store node ran out of its 20,000 files while the 240 nodes started, before the load.

## What 15M events/s would need

**Computed, not run,** from this run and [the counts of tenfold](tenfold-on-separate-machines.md).
At 30,000 events a core-second it is 500 busy cores, or 1,000 with room for a zone's loss. The catalog would be written 110 MB/s, at 7.4 bytes for each batch, and its leader would send 650 MB/s.
One etcd is unlikely to carry that. So the entries must first be thinned, by leaving the batches' fingerprints in the segment. The catalog's reads for 200,000 partitions, and the consumers' way back, give way sooner still.
