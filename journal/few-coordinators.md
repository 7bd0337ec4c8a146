# Commits cost a cluster a fixed amount

**Status:** stands.

**The problem.** Every broker coordinated groups, and a busy one made 20 PUTs a second. By calculation, 20,000 consumers that commit every five seconds on 200 brokers made 2,900 PUTs a second, and as many transactions.

## Who coordinates

| Option | Outcome |
|---|---|
| Twelve spares | Spares change with the load, so groups would move at every surge. Not built |
| The twelve that rank highest by a hash | Growing from 12 to 200 brokers would move nearly all groups, several times. Not built |
| **The twelve lowest ids, taken from each zone in turn** | Chosen. Clusters grow and shrink at their highest ids |

A group stays with its last writer only while that is one of the twelve, so a cluster that is upgraded, or restarted in turn, comes back to twelve. Up to twelve brokers, nothing changes.

With [cells](cells.md) the twelve are taken from machines without a seat, and seats avoid those machines in turn. So spares can coordinate after all, without moving.

## When it writes

| Option | Outcome |
|---|---|
| A note every 100 ms | On the `fast` store, a lone consumer that waits would get 10 commits a second, though a PUT takes 7 ms. Not built |
| 25 ms for each further note that shared the last object, up to 100 | At 50 commits a second it settled at 23 PUTs a second |
| **50 ms for each** | Chosen: 11 PUTs a second there. An idle coordinator, or one with a single consumer that waits, writes at once |

Transactions that hold only heartbeats, and commits that will wait for a note, gather in the same way: 5 ms for each write of the last, up to 25. Joins and reads keep the 5 ms, and [quick commits](commit-durability.md) wait for no note.

**Measured** in virtual time, with a twelfth of those consumers on one coordinator, each in a group of its own: 10.1 PUTs and 41 transactions a second. Twelve then make 121 and 490. No large cluster was run.

**Cost.** On a busy coordinator a commit takes about 60 ms longer. Each member keeps a connection to one of twelve brokers, whose default limit is 10,000, so a cluster has room for about 100,000 members.

Notes' names now begin with one of sixteen key ranges, as segments' do.
