# The runs at full size after the fixes for reads, merges and late consumers

**Status:** a record of runs.

**The questions,** written before the runs. One machine carries a sixth of the peak and a tenth of `tenfold`'s counts, at which none of these shows.

1. With all of `tenfold`'s counts, are commits quick once [reads stop at their limit](reads-that-hold-up-commits.md)? If not, what does the catalog wait for?
2. Over ten minutes of the peak with TLS and logins, do tables stay on time with a core for each compactor?
3. Do consumers return after the catalog or a zone was lost, and keep up at three times the peak?

## The machines

Those of [the earlier runs](three-times-and-failing.md), borrowed anew three times. The second and third questions were first asked at `2e8d4515`, and then at `4c02cd1a` and `af730291`, which differ only in `latest`.
One fix came later, of [a handover](bugs/band-handed-over-after-its-last-event.md). **Each figure is one run.** Retention was 90 s and grace 20 s, so that the store's disks sufficed. Only the peak has a control on the same machines.
No run that reached its final checks lost, doubled or changed an acknowledged event. The reports are `bench/results/peak-*-minutes*` and `*-last.*`.

## 1. The peak, with TLS and logins: missed

| | `2e8d4515`, 5 min, other machines | `4c02cd1a`, 10 min | Control, `1a001b96`, 110 s | Target |
|---|---|---|---|---|
| Send to consume, p50 / p99, ms | 453 / 1,653 | **453 / 1,458** | 545 / 49,023 | p99 700 |
| The p99 of a usual second | 1,318 | **1,083** | 2,643 | 500 |
| Send to ack, p99 | 1,198 | 1,061 | 1,439 | |
| Table lag: a usual second, and the worst, s | 9.4, 15.7 | **9.3, 19.6** | 22.0, 80.8 | 10 |
| Events not acknowledged | 0 | 0 | 68,904 | 0 |
| Brokers' cores | 32.5 | **37.2** | 56.4 | 22 |
| Compactors' cores | 20.2 | **23.0** | 23.1 | 15 |
| Events a core-second | 26,100 | **23,300** | 13,800 | 1.5 times |
| Replay, events/s | 3.6 million | 4.1 million | 0.6 million | 2 million |
| PUTs a second | 1,015 | 1,038 | 1,836 | |

**Table lag no longer grows:** earlier long runs reached 59 and 117 s. Its worst was in the first 30 s, and after those 14.2 s. By cores alone the gain over the control is 1.31 times, since the control was slow to finish.
The longest delays, up to 65 s, were at three machines of the load that lost 40 to 61% of their CPU for a while, and whose consumers spent most of that time receiving. Three machines of the store were starved at times too.
The control ran on the same machines, but the hosts' load changes by the minute. The best earlier run, at a p99 of 880 ms, had no TLS, and other machines.

Two things were found in the first run. [A broker's first flush](bugs/first-flush-awaits-a-log-object.md) took up to 1.2 s. The worst machine's mean for that stage fell from 1,057 to 57 ms with the fix.
And TLS handshakes with the store take 7% of the brokers' CPU, since the loser of two large GETs is cancelled with its connection. Reading it to its end would save about half of that, by an estimate, and add to the links' traffic. It was not tried.

### Where the time goes, in the eighth minute

| Machines: half / 90% / last | Count | Nodes' cores | Computing, % | Stolen, % | On disk, % | Sent, MB/s |
|---|---|---|---|---|---|---|
| broker, spares only | 36 | 12.4 | 16 / 22 / 32 | 1 / 6 / 36 | 0 / 0 / 0 | 3 / 5 / 9 |
| broker, with a seat | 42 | 30.7 | 37 / 41 / 48 | 1 / 10 / 27 | 0 / 0 / 0 | 74 / 86 / 100 |
| catalog | 3 | 3.7 | 24 / 24 / 35 | 4 / 4 / 5 | 38 / 38 / 43 | 14 / 14 / 26 |
| compactor | 10 | 23.5 | 80 / 83 / 83 | 5 / 6 / 6 | 0 / 0 / 0 | 39 / 42 / 45 |
| load | 30 | 0.0 | 45 / 47 / 58 | 1 / 3 / 46 | 0 / 0 / 0 | 38 / 38 / 38 |
| store | 20 | 21.2 | 58 / 60 / 62 | 2 / 6 / 29 | 11 / 13 / 26 | 189 / 203 / 211 |

| Stage, ms | A second | Typical | Slowest 1% | Machines' means: half / 90% / last | The last: its share of the work, computing, stolen |
|---|---|---|---|---|---|
| commit: draft | 17.6 | 35 | 171 | 40 / 56 / 75 | 0.1 times the mean, 80%, 5% |
| commit: spacing | 17.6 | 39 | 441 | 38 / 62 / 70 | 0.1 times the mean, 75%, 4% |
| commit: swap | 17.6 | 32 | 96 | 18 / 20 / 21 | 0.1 times the mean, 80%, 5% |
| commit: upload | 17.6 | 213 | 835 | 237 / 355 / 369 | 0.1 times the mean, 80%, 5% |
| fold: encode | 25.7 | 883 | 3368 | 983 / 1090 / 1136 | 1.0 times the mean, 81%, 5% |
| fold: get | 25.7 | 472 | 1298 | 515 / 564 / 571 | 0.9 times the mean, 75%, 4% |
| fold: memory | 25.8 | 31 | 62 | 1 / 1 / 1 | 1.0 times the mean, 79%, 4% |
| fold: propose | 25.4 | 31 | 62 | 14 / 15 / 16 | 0.9 times the mean, 80%, 5% |
| fold: put | 45.7 | 247 | 1411 | 375 / 393 / 435 | 0.6 times the mean, 79%, 4% |
| fold: readback | 45.7 | 190 | 956 | 273 / 300 / 314 | 0.5 times the mean, 81%, 5% |
| fold: survey | 24.8 | 94 | 308 | 98 / 101 / 104 | 0.8 times the mean, 78%, 4% |
| fold: wait | 24.8 | 2981 | 6483 | 2732 / 2831 / 2833 | 1.0 times the mean, 81%, 5% |
| ingest: claim | 411.4 | 6 | 49 | 8 / 15 / 60 | 0.0 times the mean, 22%, 1% |
| ingest: commit | 1943.1 | 12 | 42 | 13 / 16 / 24 | 0.0 times the mean, 12%, 0% |
| ingest: earlier_claims | 1943.1 | 15 | 392 | 40 / 91 / 190 | 1.4 times the mean, 32%, 1% |
| ingest: encode | 411.4 | 4 | 33 | 6 / 16 / 57 | 0.0 times the mean, 10%, 2% |
| ingest: gather | 426.3 | 97 | 241 | 96 / 101 / 114 | 1.3 times the mean, 33%, 14% |
| ingest: put | 411.2 | 153 | 428 | 158 / 191 / 227 | 0.0 times the mean, 10%, 2% |
| read: earlier_gets | 59654.7 | 14 | 291 | 42 / 62 / 65 | 1.6 times the mean, 35%, 1% |
| read: get | 59654.7 | 74 | 269 | 75 / 123 / 184 | 0.5 times the mean, 32%, 26% |

## 2. The same cluster, failing

630 s and 945 million events, all acknowledged, after those six machines were replaced. Between faults 0 to 6% of the events were late. The first minute had 7 to 38%, until cells had been split.

| Fault | What it cost | Target |
|---|---|---|
| A broker's machine paused; capped at 200 Mbit/s | Routing changed within 3 s; within 1 s. Up to 7% late; 3% | 5 s: met |
| Cut off; without power | Within 3 s; within 1 s. Up to 8% late, and an acknowledgement took 35 s; up to 5% | 5 s, and the clients' timeout and 5 s: met |
| The catalog's leader killed; paused | About 1 s late; about 2 s | 2 s: met |
| A machine of compactors lost for 30 s | Tables lagged by 15 s | 15 s: at the edge |
| A store node paused for 20 s | 6% late. **Tables lagged by 34 s** | 15 s |
| Every node restarted in turn, in 80 s | **10 to 27% late,** and tables by 26 s. Three brokers stopped each second | 1% |
| A zone cut off for a minute | 58% late for the clients' 30 s, **60 to 98% until it returned, and 8 to 45% in the minute after.** One acknowledgement took 108 s | Timeout and 10 s |
| Every member without power, 65 s after that | **Writes 27 s after their start.** 37% were late 50 s on, when the load ended. One acknowledgement took 137 s | 15 s, and 30 more |

The last began before the cluster had recovered from the zone. Alone, at `2e8d4515`, writes came back after about 18 s, and the median event was on time about 35 s later. One load's p99 was still 55 s at the end. That run was ended before its checks.

## 3. Three times the peak, and ten times the counts: missed

| | 4.5M events/s | Before | `tenfold`'s counts | Before |
|---|---|---|---|---|
| Send to consume, p50 / p99, s | 0.5 / **25** | 0.5 / 84 | 1.9 / **19** | 4.4 / 53 |
| Send to ack, p99, s | **13** | 2.0 | 15 | 13 |
| Events not acknowledged | **656,660** | 0 | 0 | 12,518 |
| Table lag, s | **34** | 10.5 | **83** | 114 |
| Written to the catalog, MB/s (target 10) | 8.2 | 8.3 | 9.4 | 8.7 |
| Its reads, and tables' PUTs, a second (1,500 each for `tenfold`) | | | **2,769; 1,556** | 2,857; 1,167 |

"Before" was on other machines, so neither column is a controlled comparison.

**At three times the peak, consumers gained and producers lost.** Acknowledgements took 0.6 s at p99 before the replay began, and 8.6 s during it. There were 80 swaps, 68 of them for CPU or pauses, and 39 cells split into 54.
With 117 seats on 120 machines no spare has a machine to itself, so a swap or a split only moves work beside another seat. [Replays now spread](catching-up-in-step.md) over spares that share seats' machines, which is a likely part of it. That was not isolated.

**With `tenfold`'s counts commits still take 450 ms.** [What the catalog waits for](reads-that-hold-up-commits.md).

## What stands in the way

- **A usual second.** No stage is slow by itself. The tail is the sum of a PUT (430 ms at p99), the claims before one's own (390) and the GETs before one's own (290). Order makes each event wait for the slowest of several requests.
- **Backlogs drain slowly.** After an outage a seat takes about twice its usual rate, and the oldest producers wait longest.
- **Routing has no rule for a cluster with no quiet machine left.** It goes on swapping and splitting.
- **One goroutine of the catalog's leader** applies every write, beside all watches and reads.
