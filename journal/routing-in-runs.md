# Giving brokers runs of lanes, by load

**Status:** replaced by [cells](cells.md).

## The problem

Routing is only a hint, but it decides what the cluster costs. The first version (1e015f6) ranked brokers by a hash for
each lane, with a bound on each broker's count. It needed no stored state, and had two faults, both found by arithmetic.

- Neighbouring lanes landed on different brokers. A compactor reads a band of 16 lanes, so with 200 brokers it would
  make a GET for every entry: 1,000 lanes at five flushes a second, against a budget of 4,000.
- It knew nothing of load. The busiest key is 12,000 events a second, in a lane beside 1,500 for the others, so its
  broker would carry over twice the median.

## The options

| Option | Why not |
|---|---|
| Hash runs of lanes instead of lanes | The run length must follow the number of brokers, and everything moves when it changes. Not built |
| Cut the row of lanes into equal parts | One broker leaving moves half of all lanes. Not built |
| **A stored plan, which every broker completes in the same way** | Chosen (684f4e0) |

Lanes that the plan lacks, or whose broker is away, are dealt out in runs by a pure function, so neither a new topic nor
a dead broker waits for a planner. The lowest broker stores the result once the brokers have stayed the same for 15 s,
and moves lanes when a broker is a quarter from the mean.

## What it gave

With 200 brokers at the peak: 2,783 GETs a second, and the busiest broker at 1.4 times the median
([benchmarks-fleet.md](runs-fleet.md)). The hashed version was never run at that size.

## The wrong guess

We expected that clients could be left to follow the plan at their next refresh, since any broker serves any partition.
They could not: see [moving-clients.md](moving-clients.md).
