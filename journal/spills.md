# When tables stop: spills, and a limit to the backlog

**Status:** stands.

## The problem

An entry is all that says which bytes are which offsets, until a table has its events. At 1.5M events/s the catalog is written at 5.6 MB/s
([benchmarks-fleet.md](runs-fleet.md)). If entries stayed until they were folded, six minutes without compactors would use up its
budget of 2 GB, and 26 its quota. A full catalog refuses every topic's producers, and every group's commits.

## Options

Spills were in the first write path (1e015f6), so the first two were argued and not built.

- **Keep entries until they are folded, and refuse producers early.** The simplest. But the stream would outlive its compactors by minutes, and
  one stuck table would hold up the trimming of all topics in its lanes.
- **Spill without limit.** Producers are never refused. But the list of spills is in the lane's checkpoint key, which would grow until the catalog
  refused it, and no segment can be swept while it waits.
- **Spill, and refuse a topic that is too far behind.** A broker already writes a checkpoint of each lane's producers. It adds the entries that
  some table still lacks, without their producers, and trims the catalog. Consumers, `live` and folding read spills as they read entries.

We took the last. Brokers do it, since they have the state in memory and are running whenever entries are written. Each spill records the slots
for which it has records, so the limit is by topic: a neighbour in the same lane goes on.

## What it came to

One lane of a broker with the default settings, flushed five times a second and never folded, until it was refused. This is the real write path in
virtual time, with the catalog and the store in memory: `TestMeasureABacklog`, in c1a8d63 and since removed. One run each.

| Batches in each flush, from 600 producers | 1 | 300, as at Larkfield's peak |
|---|---|---|
| Refused after | 3 h 26 min | 2 h 35 min |
| Entries written | 61,696, of 10.4 MB | 46,613, of 39.7 MB |
| Most entries in the catalog at once | 512, of 103 kB | 390, of 336 kB |
| The checkpoint key by then | 55 kB | 54 kB |

So a thousand busy lanes would hold about 0.4 GB where they would have held 40.

The limit, `--max-backlog`, is 240 spills. It counts what costs the catalog and not time, so a lane that is flushed twice as often, or has larger
entries, reaches it sooner. The number was not varied. A spill adds about 230 bytes to a key that must fit a transaction of 1 MiB, so the limit
cannot go much beyond 4,000.

## Memory through the longest outage

`bench/backlog` writes to 1,000 lanes in every flush with the compactors stopped, until producers are refused, and then starts them. A backlog costs by
its entries, so it flushes every 40 ms, and three hours take 45 minutes. One run, at f4b7c1a, on eight cores: 54.7 million entries, all of them
in the table seven minutes after two compactors had come back.

| Most resident memory | Measured | Bound |
|---|---|---|
| Brokers | 2,365 and 2,349 MiB | 2,560 |
| Compactors, the sweep's owner among them | 2,011 and 1,668 MiB | 2,816 |
| The catalog's one member, with its mapped database | 11,484 MiB | None |

We had not expected the last. Each checkpoint rewrites a key that grows to 55 kB, and etcd keeps recent Raft entries in memory by their number and not
their size. The database file reached about 3 GB too. A real outage writes at a fifth to two fifths of that rate, which we did not run. The Kubernetes
manifest gave a member 8 GiB, and now gives it 16. Keeping the list of spills in the store would remove the cause. Those entries have since been [bounded in bytes](bugs/member-memory-has-no-bound.md).

## What went wrong

A topic could stay refused after its table had caught up: a checkpoint ended the watch on the backlog, and left nobody to lift the refusal. The
simulation found it in 1 seed of 630 (fd15200, [bugs-found.md](bugs-found.md)).
