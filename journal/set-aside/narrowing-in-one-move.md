# Narrowing in one move

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

[A cold peak](../peak-on-claims.md) began with 177 writers, and had 89 after nine minutes. Each took too little to pay for a flush every 100 ms. There were three causes.

- A release gave each writer at most a third more than it had carried, and then watched for two minutes again.
- Any broker that came or went ended the move, and among 200 one was judged slow every 15 s.
- The steps drained all released writers evenly. So a move that was cut short had released nobody, and had split their bands.

## The options

The figures are of the planner in `route/`, with 200 brokers and 1.5M events/s.

| Option | |
|---|---|
| Start on one writer a machine | If a writer carries only 25,000 events/s, a third of a cold peak waits until all are recruited. Not taken, [as before](../routing-by-band.md) |
| Trials of four times the load, after 30 s | Tried on separate machines. It left 175 writers after three minutes, for the last two causes |
| **No trials: go to the end in one move.** A step adds only about 5,000 events/s to each writer that stays, and a full one gets no more | 24 writers after about 100 s. A capacity of 25,000 is still found with under half a second of events waiting. Chosen |

With it, a move goes on past an absent broker, whose lanes stay where they are, and released writers are emptied one by one. The three were not measured apart.

A pool with 32 writers too many waits one minute, not two. With 20 s, a fleet of weak writers had its one overload (nine late seconds) inside its first minute, and a load that repeats each minute would not have been seen.

**A wrong guess:** that only a move under way needs to get past absences. On separate machines none began in two minutes, since the brokers never stayed the same for 15 s. A pool that wide no longer waits for that.

## At ten times the size

`BenchmarkColdStart`, one run, with 20,000 partitions on 120 brokers and then ten times both: the planner's longest round went from 25 to 161 ms, a plan from 20 to 243 kB, and each broker's work for a new plan from 1.5 to 13 ms.
That is in proportion, and plans change at most every 3 s, so they are still stored and read whole. With 1,200 brokers each change makes the catalog send 290 MB, which would be the next thing to mend.
