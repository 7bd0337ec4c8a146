# The whole fleet on one machine

**Status:** a record of runs.

**The problem.** Fixes that each passed on a few nodes brought down 240. `make test-fleet` runs 200 brokers, 40 compactors, 20 store nodes, 20,000 partitions and 600 producers in three zones, on 32 cores.
**It still fails.** The tests have their first rates and links again, and [the last section](#with-claims-and-bands) says how far they are missed. The sections before it are about the write path without claims, for which the tests had been eased.

Every figure is from one run. *Busy* runs shared the machine with other work, at a load of 100 to 400. *Quiet* ones had it to themselves.

## The first runs (busy)

| Setting | Acknowledged a second | |
|---|---|---|
| Default topics, 150,000 offered | None | Brokers fought over the transcript's turn. Reads of the catalog took 2 to 5 s, and nodes changed member 175 times a second |
| Without the wait for the transcript, nodes niced | 20,000 to 45,000, falling | So the test turns that wait off |
| The catalog on six cores of its own, 100,000 offered | 50,000 | 3,000 lane commits a second won and 3,850 lost. Transactions took 300 ms |
| A busy leader is neither probed nor left, and flushes are five times the queue apart | 60,000 | 5,200 won and 4,000 lost, 130 ms. The two were not measured apart |

**The wrong guess.** Some producers never caught up, and we blamed the relay, the fair share of memory and slow consumers. The clients had run out of descriptors: they need nearly 40,000 connections, and their process was allowed 20,000.
The clue was a profile whose file could not be created. The clients are now four processes. All figures above had about half of the connections.

## What changed

| Change | By itself |
|---|---|
| The time between flushes is the root of the catalog's queue times the cluster's keys, and not five times the queue | Not measured apart from the next. Together, busy: 67% of lane commits were lost before, in a collapse, and 28% after. With 100 keys a queue of 100 ms now costs 140 ms, not 500 |
| Patience with the transcript's holder follows how long Images take | In virtual time, with a catalog at 200 ms: more holders than steps became 7 for 159. On the fleet the keys read fell from seven times those written to three. Counting waits below 0.5 s too broke the test of a holder that fails |
| While nodes on four machines have lately been slow and recovered by themselves, a mild finding must last 6 s and not 1 | In virtual time, no move in two minutes of wandering delays. Busy: 24 verdicts became 1, but at half the rate. Quiet, there are still 4 to 12 in a run. **Cost:** a sick node in a loaded cluster is avoided 5 s later |
| Nodes do not sort the cluster at each suspicion | It was 5 to 6% of the brokers' profiles. Not measured afterwards |
| A catalog member measures its log only when that may be too large | It was 10% of a follower's profile, under Raft's lock. Not measured afterwards |

All five together, quiet, with four processes of clients on both sides:

| Offered | Before | After |
|---|---|---|
| 25,000 | Kept up for 36 s, with a p50 of 1.2 to 2.9 s and a p99 of 5 to 11 s | p50 0.4 to 0.5 s, p99 0.8 to 2.5 s |
| 60,000 | Fell to 3,000 to 15,000 within 45 s | All. p50 0.5 to 1.4 s; 17% late, and 34% with stalls. Tables lagged by up to 25 s |
| 200,000, for 30 s | About 200,000 acknowledged and 110,000 read | About 175,000 and 145,000; both fall behind |
| 400,000, for 30 s | | About 330,000 and 290,000, falling behind |

## The eased rates

`-rate` was lowered to 25,000. No rate that was tried keeps 99% of events within a second, and at 60,000 the tables are late too. Cores are 89 to 97% busy at either, because the cost follows the flushes and not the events:
some 500 segments a second make 6,000 lane commits and 5,000 to 8,000 GETs. At 25,000, brokers take 13 cores, the store 5, the catalog 5 and compactors 3. The leader's one thread that applies transactions was about half busy.
Fewer commits need one entry and one sequencer for a band.

The links' `room` was raised to 8. With 3, at 60,000 events/s, the p99 was 10 to 19 s: with one event in a request, an event takes far more than its 3,100 bytes. That cause is inferred.

A backlog makes batches large, so no rate is both on time and half of the capacity. The surge therefore went from `-rate` to 400,000.

## What the tests showed (quiet, 25,000)

| Test | Held | Missed |
|---|---|---|
| A hung store node | No storm. Background was 10% of requests. The backlog ended 5 s after the fault, and tables then lagged by 8.4 s | 2.5% of events late |
| Narrow links | All was carried. Background was 13% of requests | 10.7% late, tables 15.6 s, and hedges were 63% of the bytes |
| Overload | | 60,000 events/s, 20 s into the surge, and no end within 310 s. Transactions took 400 ms, brokers read the catalog 3,300 times a second, and 40,000 relays failed |

Two busy runs, at 12,000 and 25,000, collapsed in the same way and never recovered. **The chain, inferred from the logs:** a starved broker drops out of the routing, and closes its connections when it returns. Lanes move, batches are relayed,
relays time out after 3 s, and each broker then loads and writes others' lanes, which multiplies the races. Not tried: a relay's patience, and that with the catalog's member in the zone, that follow the node's own delays; a limit on moves for the whole cluster.

With the servers of `ed0a052` (busy, 25,000) the store's PUTs rose from 37 to 337 MB/s after the first stalls, and the run never caught up.

**The test of stalls fails outright**, in its one whole run at 25,000 (quiet, though the host took more of its time than in most runs). It carried the traffic, but 65% of events were late before the stalls and 33% during them.
Tables lagged by 26 and 75 s, hedges were 27% of the bytes, and the store got 35% more requests in the last ten seconds than when calm. That is worse than the run at 60,000, and the cause is not known. So hedged bytes are no matter of narrow links alone.

## With claims and bands

The rate is 150,000 again, `room` is 3, the surge doubles 250,000, and topics have their defaults. Each figure is one run, beside other work that took 6 to 8 cores. All runs at full size were stopped early, once they had missed.

| Test | Brokers | Result |
|---|---|---|
| Stalls | 100 | **Passes.** p50 362 ms, p99 680, 0.07% late, tables 10.6 s, background 9% |
| Narrow links | 100 | **Fails:** 2.7% late. Tables 8.8 s, and background 11% of requests and of bytes. Most are late while a replay runs on the writers. A later run had [17% of the bytes](hedging.md) |
| Stalls | 200 | **Fails.** The first 16 s have a p50 of 1.1 to 1.9 s, and it gets worse |
| Overload | 200 | **Fails.** 250,000 events/s are carried late. In the surge about 400,000 are acknowledged and 250,000 read. After two minutes the nodes and the store have filled the machine's memory |

**The machine is too small for the code as it is.** Half of the fleet takes 17.3 cores beside the catalog's: brokers 9.3, the store 2.9, clients 2.8 and compactors 2.3. The whole would take about 35, and has 26.
A broker spends 120 µs on an event, since it has only 750 a second, in 350 requests and five flushes. No function stands out. A tenth to a fifth is the kernel clearing pages while the heaps grow, and a seventh is switching threads.

Short of processors, these made more work. The runs that follow each change also had the ones before it.

| What we saw | Change | By itself |
|---|---|---|
| Each broker decoded all announcements at every change, and sorted the cluster at every suspicion | They keep what has not changed | Routing and health fell from 19% of the brokers' profiles to 6%, in runs with different loads |
| Flushes never gave way, since a key's weight had been set for lanes | A band's entry weighs five times as much | Not measured apart |
| The busiest broker was avoided, and its work then made the next one slow, about every two seconds | While eight places are unsteady or avoided, a node that is slow by itself must be so for 1.5 s for each | With the next row: 74 verdicts in 130 s of overload became 35 in 100 s, one of them a broker's. Applying it also to nodes without neighbours, as compactors are here, was not run at this size. **Cost:** a sick node in such a cluster keeps its work for 12 s to a minute, or longer where each has a machine of its own |
| To recruit the last few spares, or to pack topics, the planner moved 280 to 430 lanes of an overloaded cluster | Neither is done while writers are full | Not measured apart |
| A starved broker slept a third of its lease after each late reply | Renewals are counted from their start | By arithmetic, a lease survives round trips of 2 s and not 1.3 |

**Still open.** Starved brokers still lose their leases now and then. In the overload, union reads took a fifth of the brokers' time, because the tables lagged and a cold cluster has no spares.
The first overload fell to nothing after two minutes, and we blamed the routing alone. The second showed that memory had run out by then, so neither says whether the fleet recovers.

On smaller clusters, with default settings:

| Run | Result |
|---|---|
| 16 brokers on 200 Mbit/s, 64,000 events/s from a cold start | All carried, p99 630 ms |
| 3 brokers on 200 Mbit/s, offered 24,000, 36,000, 48,000 and 72,000 | 23,500, 31,700, 30,700 and 30,300 acknowledged and read |
| 40 brokers, stalled in turn, on a store that can serve twice their quiet rate | 1.1 times the quiet bytes at worst, and no p99 over 1 s |
| One store node of 20 hung, 10,000 events/s | 99% acknowledged and read |
| `spray`: 8 brokers, 75,000 events/s, 1,000 partitions, with no relay | p50 362 ms, p99 655, and 12,400 events a core-second |

`test/sim` holds 24 brokers in three zones to the same times and shares, stalled and starved.
