# What an idle broker does

**Status:** stands.

## The problem

Two hundred brokers should each use under 1% of a core and 150 MiB when idle. On a busy machine they used 1.2 to 1.8%. On a quiet one the CPU was
within the target, but the catalog's leader spent a whole core on them, and after a light load the largest broker kept 183 MiB.

A profile showed no work to speak of: system calls and the scheduler. So the cost is in the number of wake-ups, and the way to find them was
to count the catalog's requests by kind.

## What was changed

| It did | Now |
|---|---|
| Read the catalog's revision 2.5 times a second, to date connections for consumer groups | An old date is always safe, and is only in the way once a group has changed hands. So it is read when brokers come or go, and after a refusal |
| Opened and closed a stream for each renewal of its lease | One stream |
| Let gRPC size its windows, which follows nearly every message with a ping, in both directions | Fixed windows of 4 MiB |
| Read the key of every broker every few seconds, in case its watch had lost an event: the square of the brokers in all | A larger range is polled less often, so each node reads about four keys a second |
| Kept the heap of its last busy moment, since Go collects when a program allocates. One broker had 10 MiB alive, where the mean was 182 | An idle process collects, and gives memory back, at intervals that double |

They were measured together, one run each ([`bench/idle`](../bench/idle), 200 brokers, after a light load over 20,000 partitions):

| | `3a1e103` | `ca4a013` |
|---|---|---|
| A broker's CPU | 0.67% | 0.36% |
| The largest broker | 183 MiB | 98 MiB |
| Catalog requests a second | 1,740 | 860 |
| The catalog's leader | 1.17 cores | 0.57 |

The price of the rarer polls: among 200 brokers, a lost watch event can leave one's routing wrong for a minute, where it was 5 s. A broken watch is still
followed by a read at once.

## Left alone

- **The lease**, renewed 1.5 times a second. With lookouts ([leaving-the-routing.md](leaving-the-routing.md)) it could be longer, but new clients would then be
  sent to a silent broker for longer.
- **Compaction of the catalog's history**, a third of an idle member's CPU with 20,000 partitions. It follows the keys and not the brokers.
- **A fetch in a session still visits each of its partitions**, at 0.2 µs. Waking only those that changed would save 4 ms for 20,000, but with 200 brokers a consumer has at most about a hundred at each.

## The wrong guess

We took the first figure, 1.2 to 1.8%, for a miss that needed a new design. The same commit used 0.7% on a machine with nothing else to do. The real misses were memory and the catalog's load.
