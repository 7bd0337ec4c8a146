# The lease

**Status:** partly. The lease stands. Segments, offset records and logged keys now have a second guard, which needs no clock ([chains](chains.md)).

## The problem

A restore may run while the old cluster is alive: cut off, frozen, or forgotten. Whatever that cluster acknowledges afterwards, the restore must have.
The transcript saw to this by listing the marks after each image, before any acknowledgement. That was a second round trip to the store, and a listing needs
every store node: with one of 20 hung, nothing was acknowledged. With claims, the segment's own PUT has to be enough.

## Options

| Option | Cost to an acknowledgement | Fails when |
|---|---|---|
| Look for the restore's mark after every PUT | One more round trip | Never |
| A lease on the node's clocks, renewed by a listing (argued, not built) | None | The machine is frozen and thawed, since both its clocks stand still. One store node hangs |
| A conditional PUT (argued) | None | S3 has no condition on another object than the one that is written |
| **A lease on the node's clock and the store's, renewed by GETs, with the first option behind it** | None | The machine is frozen, and the store's servers differ by more than 6 s in just the way that hides it |

## The choice

The store dates every reply. A PUT counts if its date is within 5 s of the date of a look that found no end mark, and the node's own clock agrees.
The restore waits 12 s, which it did before: 5 for the lease, 1 for the steps of a `Date`, and 6 for servers that differ.

If either clock objects, or a reply has no date, the node looks again after the PUT. That needs no clock, so a wrong one costs a round trip and stops nothing.
It is also what a starved node does whose PUT took longer than the lease. There is no timeout that could fail a write.

The restore stores eight end marks, and a look needs any two to be absent. One would do, but a store may lose or hide an object. A look asks the two that answered
last, and the other six after 250 ms. It runs beside a PUT, at most every 2 s, so a busy node makes one GET a second and an idle one none.
In virtual time a PUT of 50 ms takes 50 ms, also the first after an idle hour. With one name hung, one PUT takes 300 ms.

The store's clock shows one more thing. If all machines are put back to a snapshot with their memory, no node has been absent and the catalog has not restarted.
But the store's date has jumped. A look that sees a jump lists the marks before it counts.

## Idle nodes

Each node listed the marks every 10 s, which is 24 listings a second for 240 idle nodes. One is enough, since a node that finds a restore seals the catalog.
They now take turns through a key. A node that has written, or cannot reach the catalog, still lists for itself.

The sweep also stored six copies of a mark every 15 s. While nothing else is stamped it now stores one, which still tells a restore that the bucket is in use.

| 12 brokers and 3 compactors, idle | LISTs, PUTs and DELETEs a second |
|---|---|
| Each node lists (by arithmetic) | 2.3 |
| They take turns | 0.95 |
| And a mark has one copy | 0.43 |

With one table, all signed requests come to 0.61 a second. Two things were left, and either can take a cluster over one a second:

- The audit of Iceberg metadata makes about 0.15 GETs a second for each table, and at most 8 for a compactor. Slowing it would let damage mislead queries for longer, and save cents.
- Each node reads each endpoint's `Date` every 10 s, with an unsigned HEAD that names no bucket. Reading it less often would delay the alert for a wrong clock.

## One store node of 20 hung

4 brokers took 10,000 events a second on four shared cores, and the node hung for 70 s. All events went on being acknowledged, and the p99 of any two seconds was at most 537 ms.
An earlier run, while other work had the machine's load average above 100, also kept up, but had a p99 of up to 3.9 s.

## What it costs

- A restore always waits 12 s. `--quiet-for` used to shorten that, and no longer can, since acknowledgements rest on it.
- A bucket that is put back under running nodes is noticed by the next listing, up to 10 s later, and no longer before the next acknowledgement.
- S3 itself was not tried. If it dates a PUT when that begins, the time of the upload comes out of the 6 s, for a node that is frozen in the midst of it.

## Wrong guesses

- That whoever commits should check the lease. It would have to trust another machine's clock, or pass dates around. Once a PUT counts, the commit may come at any time.
- That rolling forward needs no lease, since it stores nothing. It commits claims whose writers never counted them. [The model](model-check.md) found that.
