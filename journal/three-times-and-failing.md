# Three times the peak, ten times the counts, and machines that fail

**Status:** a record of runs.

**The questions,** written before the runs. One machine carries a sixth of the peak and a tenth of `tenfold`'s counts, and cannot cut one node's power or link while the others run at full speed.

1. Do the fixes for slow seats hold at the peak, with the hosts as they come?
2. With all of `tenfold`'s counts, how often is the catalog read, how many PUTs do tables make, and what breaks first?
3. At 4.5M events/s, is the catalog written under 10 MB/s, and do consumers and tables keep up?
4. At the peak with TLS and logins, what does each fault of a machine, the catalog or a zone cost, and is anything lost?

## The machines

Those of [where the time goes](where-the-time-goes.md), borrowed anew, with eight cores for each member of the catalog. Three times the peak had 44 machines of the store, 120 for 200 brokers, 40 for 40 compactors and 50 of load.
The hosts took a median of 3 to 4% of a machine, and in every run 30 to 58% of a few. Machines of the store and the load that had been starved were replaced twice; new ones then were. Brokers, compactors and catalog kept theirs.
**Each figure is one run, and the code changed between runs.** The control is `1a001b96` at the plain peak, on the same machines; the other runs have none of their own. The reports are in `bench/results`.
No run that reached its final checks lost, doubled or changed an acknowledged event.

## 1. The peak

| 110 s from a cold start | `40ab134f` | `eb4fedb3` | Control | Target |
|---|---|---|---|---|
| Send to consume, p50 / p99, ms | 416 / 8,687 | **376 / 880** | 466 / 38,591 | p99 700 |
| The p99 of a usual second | 7,399 | **636** | 2,228 | 500 |
| Send to ack, p99 | 635 | 637 | 856 | |
| Table lag, s | 14.0 | **20.9** | 76.7 | 10 |
| Brokers' cores | 31.4 | **29.3** | 40.8 | 22 |
| Compactors' cores | 20.9 | **20.3** | 20.7 | 15 |
| Events a core-second | 25,600 | **25,100** | 18,000 | 1.5 times |
| Written to the catalog, MB/s | 2.9 | 3.0 | 11.6 | |
| PUTs a second | 976 | 1,033 | 1,951 | |

The first run had two machines of the load that lost half their CPU, which probably explains its tail. In the second, one broker's machine lost 41% and one of the store 58%. **The control had worse hosts:** two brokers' machines, one of the store and one of the load lost 43 to 51%.
The control was also slow to finish, which lowers its events a core-second. By cores alone the gain is 1.23 times.

## 2. Ten times the counts: missed

At `40ab134f` the cluster collapsed after 14 s and stayed down, so the run was ended without its checks. [Why](a-catalog-that-stays-overloaded.md).
With those fixes (`a2899ca7`) it stayed up for its 100 s, on time for the first 17. Send to consume was 4.4 s at the median and 53 s at p99, tables lagged by 114 s, and 12,518 of 30 million events were not acknowledged.
The catalog was read 2,857 times a second (target 1,500), and tables made 1,167 PUTs (1,500). No kind of machine was more than about half busy, so this is coordination. The load's machines were not replaced, and one lost 43%.

## 3. Three times the peak: written and folded, but not consumed in time

At `eb4fedb3`, all 540 million events of 120 s were acknowledged, at a p99 of 2.0 s. **The catalog was written 8.3 MB/s** (target 10), and tables lagged by 10.5 s at most. Brokers took 85 cores, and compactors 52.
**Send to consume was 521 ms at the median and 84 s at p99.** The stock consumer's median was 22 s. Late consumers mostly waited for their brokers. With 117 seats on 120 machines, a seat on a starved machine had nowhere to go, and replays shared the seats' machines.
Two machines of the load lost 29 and 40%. Which of these matters most was not found. At the start, store nodes ran out of open files fourteen times.

## 4. Faults

Eleven minutes at `40ab134f`, with TLS and logins: 1,020 million events. Between faults, 1 to 5% were often late.

| Fault | What it cost | Target |
|---|---|---|
| A broker's machine paused for 20 s | Replaced in 2 s. 3 to 4% late for 11 s; one acknowledgement took 21 s | Routing in 5 s |
| Its link capped at 200 Mbit/s | Swapped in 2 s. Up to 9% late for 4 s | |
| Cut off; without power | Replaced in 3 s; in 1 s. Up to 11% late for 6 to 8 s | |
| The catalog's leader killed; paused | Most events late for 2 s; for 1 s | 2 s |
| A machine of compactors lost | Not visible: tables already lagged by 45 s | 15 s |
| A store node paused for 20 s | 10% late, and then up to 58% for 8 s. Lag 41 s | 15 s |
| Every member without power | Writes 25 s after their start. Never on time again | 15 s, and 30 more |
| A zone cut off for a minute | 60% late for the clients' 30 s, then a storm of 70 swaps, and 16 cells split into 41 | Timeout and 10 s |
| Every node restarted in turn | 10 to 20% late, as before it began | 1% |

**Table lag grew with no fault at all,** from the 70th second, to 59 s. The compactors' machines were 74 to 86% busy, and merges took 28% of their profile. Three times the peak, with a third more cores for each event, stayed at 10 s. So merges do not give way enough when CPU is short. That is open.

Two causes were fixed: [plans that evicted each other](plans-that-evict-each-other.md), and moves for a lost zone's burst. The two large faults were then repeated at `5a93917b`, without TLS:

| Fault | What it cost |
|---|---|
| Every member without power | Writes 13 s after their start. 15% were late 25 s later, and 2 to 6% until the next fault |
| A zone cut off for a minute | 55% late for 30 s, and under 20% after 50. Its return made up to 83% late for 8 s, and 4 to 25% were late until the end, a minute on |

There was one swap, and no split. Table lag again grew throughout, to 117 s.

## What stands in the way

- **Compactors' CPU.** At 13 µs an event, 40 cores that also carry their own network have no room to catch up.
- **Consumers that fall behind return slowly,** after an outage and at three times the rate. Cells are sized by what is written, and not by what is read.
- **Many busy bands** make more entries than the catalog commits quickly.
- **A usual second** is twice its limit of 322 ms. Closer flushes would cost more than the bill allows.

## Fifteen million events a second, computed

Scaling the run at three times the peak in proportion gives 390 seats, 283 cores of brokers, 175 of compactors, 9,200 PUTs and 61,000 GETs a second, and 28 MB/s in 4,400 transactions to the catalog.
At Amazon's list prices the requests cost about $250 an hour. It needs at least twice today's 200 brokers. The catalog would break first: its commits already took 41 ms at three times the peak, against 14 at the peak.
