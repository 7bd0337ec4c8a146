# Enough writers, in time

**Status:** replaced by [cells](cells.md).

## The problem

On 200 brokers the main load never got beyond 14 writers. The planner counted what got in, so [a writer](few-writers.md) that was held back below `--writer-events` never called for help.
Sixteen brokers on 200 Mbit/s stayed at two writers, and acknowledged 76% of 64,000 events/s. A topic lay on one writer, whose silence made 55% of all events late for 39 s, since no other broker could warn its producers.
And a routine move of half the lanes took the p99 from 0.45 s to about 1 s.

## The options

The figures are from `route/capacity_test.go`, which runs the planner on 200 brokers, with clients that follow a move at once.

| Option | |
|---|---|
| `--writers all` by default | Safe, and gives up what few writers save. Not needed |
| A full writer's events count for more, as a busy one's do | Only that writer knows, so lanes go to the others until they are full too, and the next release brings the overload back. Not built |
| Four times the writers whenever half are full | Two writers of 25,000 events/s, offered 1.5M: 0.5M to 5.9M events still waited after 30 s, in two layouts. Replaced |
| **All brokers write at once, and the plan keeps the capacity that was found** | The backlog is gone after 4 s. Chosen |
| **A new topic starts on a writer for each four lanes** | A fresh cluster meets the peak with 200 writers, and no second is late. Chosen |
| **Narrowing by a quarter at a time, beyond what writers have carried** | 200 become 24 within 25 minutes. If writers carry 25,000 and not 64,000, under half a second of events waits, once. Chosen |
| Half of each busy topic on a second machine | Not built: one lane is enough for a warning, and upsets the balance less |
| **One lane of each busy topic on a second machine** | Chosen |
| **Routine moves in steps of 8% of the traffic** | A producer sends a moved partition nowhere until the old broker has answered. That is the client's rule, so only the share can be made small. Chosen, by that reasoning |

## What it costs

A fresh cluster pays for `all`, and has no spares, for its first minutes. A passing overload, even of the store, leaves more writers than needed for some hours. A busy zone has two writers where it had one.
A large move takes up to 40 s, and clients ask for metadata at each step.

## A wrong guess

A full writer's load was first taken from the lanes that the routing gives it. It has lanes in its zone's routing and in the whole cluster's, so the capacity came out a third too low. It now comes from the writer's own report.

## On real processes

None of the first runs was clean: the machine's load average was 160 to 350. Sixteen brokers on 200 Mbit/s began with sixteen writers. In two runs they kept up for 48 s with 64,000 events/s and for 24 s with 96,000, and then collapsed,
with three and five brokers avoided, while another cluster of 240 nodes was being run at a higher priority. Two more, on four cores each, never kept up.

That was the machine. With eleven cores at the highest priority, on the same sixteen links (all runs; those of a pair shared the cores):

| Run | Code | Writers | Acknowledged, 30 to 90 s | Worst p99 of the last 10 s | Avoided |
|---|---|---|---|---|---|
| 64,000 events/s | before the two fixes below | 16 | 99% | 1.0 s | 0 |
| The same | after | 16 | 102% | 1.2 s | 0 |
| 96,000 | before | 16 | 100% | 1.0 s | 0 |
| 96,000, and one link falls to 20 Mbit/s | even steps | 15 | 105% | 1.7 s | that broker, after 3 s |
| 96,000, and all brokers stop for 3 s | even steps | 16 | 108% | 1.0 s | 0 |
| 64,000 on 640 partitions, not 1,600 | before | 9 | 98% | 1.2 s | 0 |
| 112,000 on 640 | before | 7, and 16 by 12 s | 98% | 1.0 s | 0 |
| The same | even steps | 7, and 15 by 12 s | 107% | **25 s** | **1** |
| The same | after | 7, and 16 by 18 s | 109% | **27 s** | 0 |
| The same | after | 8, and 16 by 18 s | 104% | **2.5 s** | 0 |
| The same | even steps | 7, and 16 by 18 s | 100% | **52 s** | **1** |
| The same | after | 7, and 16 by 12 s | 105% | **9 s** | 0 |

"After" also has the small sockets and the earlier surge of [overload control](overload.md). Only the runs at 112,000 recruit, and five of those six missed a p99 of 2 s at the end. They take 70% of all links, and work off their backlog slowly: routine moves begin again while it lasts, and each makes producers send what is in flight again. That is a guess from one run's metrics.

- **Even steps.** When no writer had room for one more lane, a step took lanes in order. At 96,000 two writers of sixteen were left idle half way, and in a unit test one got twice its load. A step now takes the moves that leave the loads most even.
- **The capacity is learned from a mean.** One lean second took it from 6,032 to 1,297, for writers that carry 10,000. With the mean of a writer's full seconds it went from 5,736 to 3,506, which is still too low: a writer that yields to its consumers takes less than it could. That costs only spares.

With four brokers and 75,000 events/s, one run each, before those fixes:

| | `ed0a052` | Now |
|---|---|---|
| The busiest writer is silent for 40 s | 55% late for 39 s; worst p99 36.6 s | A third late for 3 s, and over 1% for 5 s; worst p99 5.0 s |
| A routine move | Half the lanes at once; p99 0.85 to 1.28 s; longest acknowledgement 2.0 to 2.5 s | 31 lanes of 51 in eight steps; no second late, worst p99 0.94 s; longest acknowledgement 2.2 s |
