# Eight brokers racing for every lane

**Status:** replaced by [sequencer](sequencer.md) and [writing-with-claims](writing-with-claims.md). Brokers neither race for a lane nor relay batches.

## The problem

In `spray`, producers ignore Metadata, so every broker writes every lane. At a twentieth of the scale it passed (p99
869 ms). At a quarter, on a quiet 32-core machine with CPU to spare, it collapsed: p50 2.1 s, p99 11.3 s, and 313,000 of
375,000 events a second acknowledged. No answer was wrong.

## The model

`TestContentionModel` (`go test ./internal/stream/ingest -run ContentionModel -v -contention`) runs the real write path in
virtual time: 8 brokers, 250 lanes, a 5 ms round trip, and a catalog that applies one transaction at a time at a cost
for each lane in it. It shows the same collapse. The figures are the time until a request over all lanes is answered.

| After a lost race | 10 µs a lane: p50, p99 ms | 30 µs a lane: p50, p99 ms |
|---|---|---|
| Wait a random, growing time (first built, 1e015f6) | 246, 858 | 2,636, 4,479 |
| Do not wait | 196, 301 | 2,027, 4,128 |
| **Do not wait, and take along what was uploaded meanwhile** | 198, 306 | 1,028, 2,304 |
| The same, with no limit on transactions that are not full | 185, 286 | 796, 1,462 |
| The same, with one transaction at a time | 218, 324 | 813, 2,229 |

## The wrong guess

Back-off is the textbook answer to contention, and in the model it was the cause. A failed commit returns the entries that it
missed, so the loser is never better informed than at that moment. Sleeping *after* that only lets its state go stale,
and the broker that has lost most often sleeps longest and is the surest to lose again.

We kept the limit on small transactions although the model prefers none. The model has no cost for a transaction as
such, whereas a real catalog's CPU goes mostly by transactions ([lane-commit-shape.md](lane-commit-shape.md)).

## On real processes it helped much less

Eight brokers and four compactors on 32 cores, one run of 40 s each. The two columns are from different machines of the same kind.

| `spray` | Before | After (b588e25) |
|---|---|---|
| Scale 0.1: p50, p99 | 472, 1,242 ms | 593, 1,227 ms |
| Scale 0.25: p50, p99 | 2,101, 11,303 ms | 1,941, 6,395 ms |
| Scale 0.25: acknowledged, of 375,000 a second | 313,000 | 356,000 |

So the model's threefold gain did not appear, and both scales were still late. Back-off was one cause, and not the main one. The model leaves out
the consumers' GETs of other brokers' blocks and the producers' limit of five requests, and the real runs were not profiled.

## Not racing at all (5e19f20)

Even a race that cost nothing would leave eight entries where one would do, each applied by eight brokers, and consumers
fetching seven eighths of their events from the store. So a broker now hands such batches to the lane's usual broker in its
zone, *before* they are uploaded, as an ordinary Produce. Handing over an uploaded block, which we had planned, would have kept the eight entries.

It stays a hint. If the other broker refuses, leaves the routing or is silent for 3 s, the batches are written where they
arrived, and deduplication keeps one copy. That is why batches without a producer id are never relayed, and why a failure
after a relay is "timed out" and never "not written".

The hard part was order. A batch that changes path could overtake its predecessor and be refused as out of order, which
some clients take as fatal. Holding batches for each lane needs bookkeeping for every batch on the usual path, and turning
such refusals into retries hides true ones. Instead each connection keeps one plan for all that it has in flight, and waits for
that to finish before it takes a plan that differs for one of its batches. A lane that has just left a broker is still
written there for 3 s, so clients that follow Metadata never wait.

Racing remains for zones, for producers that are not idempotent, and with `--no-relay`. The simulator relays on even seeds
and races on odd ones. The figures for both designs are in [the benchmarks](runs-one-machine.md).
