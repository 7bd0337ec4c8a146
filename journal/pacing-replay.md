# Pacing a replay

## The problem

Replay had its own cache and its own limit on requests, and we believed that this kept it away from live traffic. On 200
brokers a replay ran at over 3 GB/s, and for six seconds the live p99 was up to 3.5 s. On one machine it raised the p99 by 11
to 105%. Memory was not what they shared: it was the network and the CPU, the consumers' included.

## Options

- **Feedback:** slow down when producers' latency rises. Not built. A broker sees five to twenty PUTs a second, with a
  spread of 30%, and the harm that we allow is 10%. It would notice seconds late, and never if the consumer's own machine is what fills.
- **A fixed rate for each broker.** One that is safe for 200 small brokers never catches up with a busy topic on eight large ones.
- **A rule** (64b552a): 16 MiB/s (`--replay-mib`), or 2.25 times what is being written to the replayed lanes if that is more. So a
  replay always gains on its topic, and its cost is in proportion to traffic that the cluster was sized for. Under 4 MiB/s of
  writes the allowance grows in inverse proportion, and an idle broker has no limit. Row groups are decoded on at most half the threads.

## The wrong guess

At first only loads from table files were paced. With one broker and 22,000 events/s in the topic, the rule allows about
77,000, and the replay ran at 140,000: its last twenty seconds came from segments, unpaced. But pacing every read of a
segment would slow a live consumer that has stalled for a few seconds, and should catch up at once. So a consumer is paced
from the time that it reads a table file until it reaches the tail. The same replay then ran at 80,000.

That still paced live consumers after a failover: the new writer has only seconds of a lane in memory, and the rest may be folded already. So one that is under 20 s behind
reads table files unpaced too, unless its lane is being replayed.

At first the rule was also one sum for all replays of a lane, and was charged for bytes that were looked at, not for those
returned. So eight replays together each read at 0.15 to 0.35 times their lane's rate, one that waited for large fetches at 0.1, and one
that took small ones at 0.16: none would ever have reached the tail (`TestEveryReplayGainsOnItsLane`, in simulated time). Now
each replay earns its own 2.25 times. The broker counts them by the paced fetches that are open on one partition at once.

## What it costs

Where there is a spare broker, a long replay [goes there instead](replay-on-spares.md). Otherwise a backfill on a busy cluster is slower than it could be, unless `--replay-mib` is raised. Replays share the
16 MiB/s, and many at once load a broker as that many more live consumers would, 2.25 times over. The effect on producers is in [the benchmarks](runs-one-machine.md).

## Tried, and not taken: yielding to the broker's own commits

On links of 56 Mbit/s the allowance is no limit at all. [A patch](pacing-replay-yield.patch) halves a replay's rate after three slow commits in a row. It works in a model. On 100 brokers it did not help:
5.6% of events were late with it, and 2.7% without, and the replay was as fast. That is one run each, and the machine was far busier in the first.
