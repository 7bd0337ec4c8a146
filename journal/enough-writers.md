# Enough writers, in time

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

No run was clean: the machine's load average was 160 to 350. Sixteen brokers on 200 Mbit/s began with sixteen writers. In two runs they kept up for 48 s with 64,000 events/s and for 24 s with 96,000, and then collapsed,
with three and five brokers avoided, while another cluster of 240 nodes was being run at a higher priority. Two more, on four cores each, never kept up. A silent writer and the delay of a step were not measured.
