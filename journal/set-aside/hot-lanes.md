# Splitting a hot lane

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

Routing gave a lane, twenty neighbouring partitions, to one broker in each zone. So a topic of twelve partitions could never use a second broker, however many stood idle.
With one sequencer for a band, any number of writers can upload for a lane. Only the routing was in the way.

## The options

| Option | |
|---|---|
| Route every partition by itself | Twenty times the plan, the reports and the planner's work, for a case that is rare. Not built |
| Deal a hot lane's slots to several brokers in turn | Needs no figures by slot, but two hot partitions can meet, and it needs its own rule for a dead broker. Not built |
| **List a hot lane in the plan once for each slot** | Balance, recruiting, steps and failover then work unchanged. Chosen |

A broker reports by slot only the lanes that have half its capacity, or are split. A lane is split when it has overloaded its broker for two samples, unless one partition has three quarters of it.
In `route/split_test.go` one lane takes 300,000 events/s, with two partitions of 60,000, and no broker ends above 80,000. That is the planner in virtual time; no such rate was run on real processes.
There Java, librdkafka and kafka-python keep their order through a split at a low rate.

## What it costs

The guard of [order without idempotence](../order-without-idempotence.md) clears a lane as a whole. In a split lane it never can, so each flush with such batches reads the routing once more.
A lane is joined in one move, when it has had under a quarter of one writer's capacity for two minutes.
