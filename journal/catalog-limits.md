# Limits on what clients keep in the catalog

**Status:** stands.

**Problem.** One user who could write one topic filled a catalog of 256 MiB with schemas in 25 s, and 67 groups' metadata filled one of
64 MiB in 14 s. All producing stopped, and deleting was refused too, since each deletion writes a key.

## Who counts

| Option | |
|---|---|
| etcd's quota alone | What there was. It refuses everybody |
| A counter for each user in the catalog, changed with every write | Exact, but all of a user's groups would conflict on one key. Argued only |
| **Each kind is counted where it is already held** | Chosen. Topics and schemas are mirrored whole and changed by one compare-and-swap, so their limits are exact. A group's head carries its size, and a broker reads the heads only after it has let groups grow by 1/256 of the limit, so a quiet cluster pays nothing. Layouts are measured only when one grows beyond 16 KiB |

Groups are charged for memory and not for stored bytes, which are compressed: a megabyte of zeros is nothing in the catalog.

## Getting out of a full catalog

| Option | |
|---|---|
| Deletions that write no key | A group's grave and the topics' guard are what stops a stalled writer from reviving what was deleted. Argued only |
| Ballast that a member drops at the alarm | It would be in every copy and every defragmentation. Argued only |
| **Nodes stop at 85%, but for transactions that delete** | Chosen. It also works with an etcd that others run. A node asks for the size every 5 s, and after writing 1/64 of the quota |

## Producer ids

Checking that an id was given out would not help, as a client can ask for new ones without end. A bound for each lane would let one
topic refuse its neighbours' producers. So the limit is a rate, for each user, on batches with sequence number 0.

An entry repeats the state of each idle producer that returns. 4,000 with full state made one that no transaction could hold, which
failed the lane's other topics too, and at every retry. A commit now takes 256 KiB of such states, and tells the rest to try again.

## What the attacks showed

`go test ./test/bystander -run Hoarder -v` on a busy machine, with one broker and one compactor of four cores each. Beside seven attacks
the bystander's p99 was 0.6 to 0.7 s, its table lag under 6 s, and no node held over 510 MiB. Without the limits, on a catalog of 64 MiB,
its commits failed and its table stopped.

Bounding the layouts' bytes was not enough. Beside hundreds of new tables of 900 columns the lag was 15 to 29 s in three runs, since a round
worked out every table's layout before it folded any. A round now spends a second on slow layouts and leaves the rest: 9.7 and 9.8 s in two runs.

## A test that was weakened

Under the race detector a hoarder did not reach the default limits in two minutes, and we lowered them for every run. An independent reader found the hoards 2.5 to 32 times
smaller, and no bystander left beside a full one. The full sizes are back, on nodes without the detector (`make test-bounds`); the low ones remain only with it.

## Left open

A deleted topic's lanes keep their numbers, and the routing plan and the sweep still have a place for each. Creating partitions is
limited to a rate for each user, which slows this and does not end it.
