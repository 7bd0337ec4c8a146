# 200 brokers and 40 compactors

**Status:** a record of runs.

> This page stood in the manual until that was [rewritten](the-manual.md). "Now" and "the present code" mean `ed0a052` or earlier.

Larkfield's peak is 1.5M events/s of 620 bytes, from 600 producers to 20,000 partitions, read by two consumer groups.
[testing.md](../docs/internals/testing.md) describes the load, and the checks that every run makes. Each figure is from one run; the raw results are in
[`bench/results`](../bench/results).

The targets are our own. These are all the runs of ten minutes, each with 200 brokers, 40 compactors and 20,000 partitions on separate machines. None lost or changed an event.

| Commit | Events/s | Send to consume, p99 | Table lag | |
|---|---|---|---|---|
| `18e663c` | 1,500,000 | 589 ms | 11.3 s | [Every target met](#ten-minutes-at-the-peak) |
| `7d9391e` | 1,500,000 | **3.3 s** | **30.3 s** | [The hosts took up to 64% of some machines' CPU](#the-same-on-busy-hosts) |
| `3b839bd` | 1,500,000 | **42 s** | 13.9 s | [A few consumers fell behind](#once-more-on-quieter-hosts), probably for their network |
| `b5c1f98` | 300,000 | 488 ms | 10.1 s | [Every target met, at a fifth of the rate](#later-code-at-a-fifth-of-the-rate) |

**So the peak has been sustained once in three runs, and not by the present code**, which has not been run at this size. Side by side on smaller clusters,
[we could not tell it from `18e663c`](late-consumers.md).

## On one machine

All 240 as real processes, with three catalog members and the stand-in store, on 32 virtual cores (AMD EPYC) that ran nothing else.
[`bench/idle`](../bench/idle) sends 20,000 events/s over 20,000 partitions for 40 s, waits 35 s, and measures the idle cluster for 20 s. No run broke a promise.

| Brokers and compactors | Target | 25 and 5 | 100 and 20 | 200 and 40 | 200 and 40, before |
|---|---|---|---|---|---|
| Ready after, s | 60 | 1.1 | 1.5 | **2.0** | 4.2 |
| Idle broker, % of a core: mean (most) | 1 | 0.47 (1.00) | 0.37 (0.83) | **0.36 (0.82)** | 0.67 (0.74) |
| Idle broker, MiB: mean (most) | 150 | 77 (101) | 76 (101) | **79 (98)** | 102 (183) |
| Idle: catalog requests a second | Grows 8 times at most | 160 | 461 | **860** | 1,740 |
| Idle: store requests a second | The same | 9 | 23 | **41** | 40 |
| Idle: the catalog's leader, cores | | 0.25 | 0.38 | 0.57 | 1.17 |
| Light load: catalog transactions a second | The same | 178 | 560 | **1,067** | 1,081 |
| Light load: PUTs and GETs a second | The same | 245 and 1,213 | 647 and 2,007 | **1,182 and 2,135** | 1,190 and 2,275 |
| Light load: p99 and table lag | 1 s and 15 s | 456 ms, 6.7 s | 445 ms, 6.8 s | **456 ms, 6.7 s** | 470 ms, 7.4 s |

These are `ca4a013`, and "before" is `3a1e103` ([what changed](idle-brokers.md)). One broker also measures the tables' lag for the cluster, and
is probably the one that stands out; among 25 it is just at the target.

| Asked of one of the 200 | Request | Reply | The broker's CPU |
|---|---|---|---|
| Metadata for 20,000 partitions | 4 B | 526 kB | 0.7 ms |
| A Fetch of 20,000 quiet partitions | 480 kB | 760 kB | 7.5 ms |
| The same in a session (KIP-227) | 33 B | 14 B | 3.8 ms |

## On separate machines

| Role | Machines | Cores and memory of each | Processes on each |
|---|---|---|---|
| Brokers | 40 | 4, 16 GiB | 5 |
| Compactors | 10 | 4, 16 GiB | 4 |
| Catalog | 3 | 8, 32 GiB | 1 |
| Stand-in store (`standard`) | 14 | 4, 16 GiB | 1 |
| `tarn load` | 26 | 4 or 6, 16 or 24 GiB | 1 |

They were virtual machines on AMD EPYC hosts, 1 to 4 ms apart. Their network is a tunnel that runs on their own cores and carries about 440 MB/s a machine,
so it is slower than a real one, and processors may differ twofold. The store is a stand-in, not S3. To fit its disks, retention was 90 s and the
grace period 20 s. All other settings were the defaults.

## Ten minutes at the peak

All 900 million events were acknowledged, and no promise was broken (commit `18e663c`, seed 12).

| | Target | Measured |
|---|---|---|
| Send to consume, p99 | 750 ms | **589 ms** (p50 295, p99.9 1,368, longest 5,751) |
| The same for stock franz-go producers, and consumer | | 581 and 593 ms |
| Table lag | 15 s | **11.3 s** at most |
| PUTs a second | 1,300 | **1,249**, and 38 LISTs |
| GETs a second | 4,000 | **2,783**, the replay's included |
| New table files a second | 60 | **49**: 41.7 folded and 7.5 merged |
| Catalog transactions a second | 3,000 | **1,135**, and 1,765 reads |
| Catalog keys and bytes written a second | 25,000 and 10 MB | **5,100 and 5.6 MB** |
| Catalog on disk | 2 GB | **0.32 GB** |
| Busiest broker's CPU over the median's | 2 | **1.4** (0.26 and 0.19 cores) |
| Records in a batch | | 1.06, in 666,000 Produce requests a second |
| Table bytes for each event | | 106 |
| Loading `live.order_events` (150,000 events/s) | | p50 2.3 s, p99 5.9 s |
| Cores: brokers, compactors, catalog | | 38.7, 9.8 and 3.4, or 28,800 events a core-second. The store used 7.3 and the load 24.8 |

Files, LISTs, requests, and the catalog's reads, keys and size are from the five minutes that began at 140 s. The cores leave out the tunnels.

This run was before format level 3, which [stores a fingerprint of each batch](bugs/used-numbers.md) and keeps trimmed entries in the bucket. That has not been run at the peak.
By arithmetic the catalog is then written at 11.3 MB a second, and checkpoints take some 120 more PUTs a second. Both would miss their targets.
In the first trial all nodes were ready 9 s after their start.

![Latency, rate and table lag over ten minutes](plots/fleet-sustained.png)

**The bump at 300 s is the replay.** It read 4.9M events/s, or over 3 GB/s, and for six seconds live traffic had a p99 of 1.1 to 3.5 s. Replay had
no limit on its bandwidth then; it has [now](#a-paced-replay-and-a-faster-failover). Three shorter bumps, to 1.0 to 1.4 s, have no known cause.

### The bill

For 30 days at the peak without a pause, at S3 Standard's list prices. Machines and traffic between zones are extra.

| | Amount | Price | A month |
|---|---|---|---|
| PUTs and LISTs | 1,287 a second | $0.005 a thousand | $16,680 |
| GETs | 2,783 a second | $0.0004 a thousand | $2,890 |
| Seven days of events | 96 TB | $0.023 a GiB | $2,060 |
| | | | **$21,630** |

Later runs made 2,700 to 3,700 GETs a second, nearly all by compactors; why they differ was not found. With 3,700 the bill is about $22,800.
Segments are 1,000 of the PUTs, because every broker flushes five times a second however little it holds. So fewer, larger brokers are cheaper.
Each node also asks every S3 endpoint for the time ([time.md](../docs/concepts/durability.md#clocks)), which would be 24 refused requests a second with one endpoint.

## Failures

One run of 400 s at the peak, with a request timeout of 10 s (seed 11, on a slightly earlier build). All 600 million events were acknowledged, and no promise was broken; lateness was
measured and not judged. A wait runs from when its event was due, so it includes the usual 0.3 to 0.9 s.

![Latency, rate and table lag through the failures](plots/fleet-failures.png)

| What happened | Target | Measured |
|---|---|---|
| A machine of 5 brokers is killed | Writes again in 3 s; that minute's p99 under 2 s | Writes came back after 2 to 3 s, and the longest wait was **3.4 s, a miss** for the last of them; it is 1.8 s now (below). The minute's p99 was 586 ms |
| A machine of 4 compactors is killed | Lag under 30 s, and under 15 s within a minute | 9.9 s at most, and 12.9 s when the next fault came on top |
| The catalog's leader is killed | Writes again in 3 s | Writes stopped for about a second, and the longest wait was 2.5 s. The minute's p99 was 1,256 ms |
| A rolling restart of 240 brokers, a machine every 2.5 s | No failed produce; p99 under 1 s | None failed. The worst minute's p99 was 691 ms. Two single seconds passed 1 s, and the longest wait was 3.4 s |
| 40 brokers are added | The same | None failed, here or in the surge run. Here the replay began just after and hid the effect. There the minute's p99 was 561 ms and the worst second's 818, and each new broker took lanes |
| A machine of 6 brokers is cut off silently for 30 s | | Its partitions waited for the request timeout, 10.7 s. Some producers waited a second or third timeout, up to 30 s. The minute's p99 was 672 ms, and table lag 15.4 s |

### A paced replay, and a faster failover

A killed broker then stayed in the routing until its 2 s lease ended. Now others [see its port close](leaving-the-routing.md). In 140 s at the
peak on machines of the same sizes (`f7a9bad`, seed 22), no promise was broken: the p99 was 669 ms, and table lag 13.0 s at most.

![Latency, rate and table lag through a replay and a killed machine](plots/fleet-short.png)

| What happened | Measured |
|---|---|
| A machine of 5 brokers is killed | The longest wait was **1.8 s**, and the worst second's p99 820 ms. The run ended 20 s later |
| The replay reads 2.4M events/s | The p99 of acknowledgements was 590 ms meanwhile, and 617 before |

A machine that loses its power closes no connection, so clients see what they see when it is cut off. At a tenth of the size they waited 11 s, with a request timeout of 10 s.

## Twice the peak

`surge` sent 3M events/s for a minute (seed 13). All 450 million events were acknowledged, none was refused, and no promise was broken; lateness is not judged in a surge.

![Latency, rate and table lag through the surge](plots/fleet-surge.png)

Acknowledgements kept up with the rate, but that minute's p99 was 2.1 s, and table lag reached 15.2 s just after it. Latency was normal 8 s after the end, the
replay included. The largest broker had 2.1 GiB and the largest compactor 2.5, both within their limits.

## The highest rate

**The highest rate that was sustained is 1.5M events/s. On these machines 2M is too much**, and nothing between was tried. Both runs at 2M were late:

| Machines for the store and the load | At 2M events/s | What was full |
|---|---|---|
| 14 and 26 (`f7a9bad`, 180 s) | p99 2.6 s, table lag 20.5 s | The store's machines carried 610 MB/s each, in and out together. A stand-in node passes most requests on to another, and a third of what it served was for the load's checks |
| 26 and 26 (`c46975b`, stopped after three minutes) | A fifth of the load's processes fell over a minute behind | The way to the consumers. The slowest connections that were looked at resent 14% of their bytes and had round trips of 110 ms, and the load's tunnel took most of a core |

So the limit that was found is the test's network, not Tarn's. In the first run brokers used 44 of their 160 cores, compactors 13 of 40, and the catalog's leader 1.7 of 8.
Brokers needed hardly more than at 1.5M, because the requests grow larger and not more numerous. Tarn's own limit was not reached.

## The same on busy hosts

The long runs were repeated at `7d9391e`, with 20 machines for the store and 32 to 36 for the load. This time the hosts took up to 64% of some machines' CPU (the kernel's
"steal"), and which machines changed every few minutes. Two starts were given up after a minute or two to drop the worst ones. **These runs kept every promise about data, and
missed the targets for latency.**

| Run | Events acknowledged | Result |
|---|---|---|
| Ten minutes at the peak | All 900 million | **Two violations: a p99 of 3.3 s, and table lag of 30.3 s.** Each of the first five minutes had a p99 of 740 to 920 ms. Then four machines of the load and two of the store lost 28 to 53% of their CPU. The replay began at the same time, and the worst was over at about its end, so it may have had a share. 1,265 PUTs, 3,712 GETs, 52 files and 1,128 transactions a second; 0.44 GB of catalog; the busiest broker at 1.4 times the median |
| The failures, 480 s | All 720 million; no produce failed | **Says little about latency**: the p99 was over 5 s before the first fault and 55 s in all, with four of the load's machines short of CPU throughout. Acknowledgements had a p99 of 756 ms. Table lag was 10.3 s at most after the compactors' machine was killed, and was measured at 32.5 s during the cut-off. The leader's death stopped writes for about a second, but the longest wait was 8.2 s (7.2 before any fault) |
| `surge`, 160 s | All 330 million; none refused | Acknowledgements had a p99 of 3.2 s. Most of the load's consumers fell behind, some by over two minutes, and the last caught up 145 s after the surge. Table lag was 15.7 s at most, and memory stayed within its limits |

To tell the hosts from the code, the older servers and the newer each ran the peak for 80 s on those machines, one after the other, with the same generator and seed.
Each process of the load reports its p99 every 2 s:

| | Median of those p99s | Over 2 s |
|---|---|---|
| `3a1e103` | 1,026 ms | 22% |
| `7d9391e` | 853 ms | 14% |

So the older code was no better there. That is one pair of short runs, and does not replace ten minutes on quiet hosts.

## Once more, on quieter hosts

One more run of ten minutes, at `3b839bd` with seed 12, 20 machines for the store and 32 of 4 cores for the load. Nine seconds of busy loops on 118 machines showed
at most 2% steal. The 12 worst were left out, and so was one that others could not reach. **The run had one violation: send to consume took 42 s at p99.** All 900 million events were
acknowledged, none was refused, and every promise about data was kept.

| | Target | `3b839bd` | `7d9391e` | `18e663c` |
|---|---|---|---|---|
| Send to consume, p99 | 750 ms | **42,111 ms, a miss** (p50 360, longest 145 s) | 3,293 ms | 589 ms |
| Send to acknowledgement, p99 | | 634 ms (672 during the replay) | 2,135 ms | |
| Table lag, at most | 15 s | 13.9 s | 30.3 s | 11.3 s |
| PUTs and GETs a second | 1,300 and 4,000 | 1,245 and 3,127 | 1,265 and 3,712 | 1,249 and 2,783 |
| New table files a second | 60 | 47 | 52 | 49 |
| Catalog transactions a second | 3,000 | 1,157 | 1,128 | 1,135 |
| Catalog on disk | 2 GB | 0.43 GB | 0.44 GB | 0.32 GB |
| Busiest broker's CPU over the median's | 2 | 1.6 | 1.4 | 1.4 |
| Loading `live.order_events`, p50 and p99 | | 5.8 and 14.0 s | 4.1 and 13.8 s | 2.3 and 5.9 s |
| Cores: brokers, compactors, catalog | | 46.8, 14.8 and 4.3 | 45.8, 11.5 and 4.0 | 38.7, 9.8 and 3.4 |
| Events a core-second | | 22,600 | 24,200 | 28,800 |

Under the load there was more steal than the busy loops had shown:

| Steal, % of a machine's CPU | Brokers | Compactors | Catalog | Store | Load |
|---|---|---|---|---|---|
| The median machine, over the run | 3 | 5 | 0 | 5 | 2 |
| The worst machine, over the run | 14 | 14 | 5 | 17 | 14 |
| The worst minute of any | 34 | 19 | 9 | 30 | 33 |

![Latency, rate and table lag over the ten minutes in which a few consumers fell behind](plots/fleet-sustained-final.png)

**Writes were on time, and the consumers of six of the load's 32 processes were not.** In the other 26, the median of each minute's p99s was 550 to 840 ms.
Two of the six fell behind in the first minute, long before the replay, and never recovered. **Steal does not explain those two**: it was 1 to 7% on their machines
while they fell behind, and others with more were on time. They stayed about two minutes behind, where the 90 s retention overtook them, so the slower group never read
about 2.7 million events. The checker allows that for events that have expired. The run of failures on busy hosts is short of 3.8 million in the same way.

The likely cause is those machines' tunnels, as at 2M events/s. A consumer with default settings cannot keep up with the busiest partition once its round trips reach about 60 ms, and adding that
delay gives the same picture with either commit. The pace of replay and the load's new consumers [were tried and cleared](late-consumers.md). This run recorded nothing about its
connections, so it cannot be proven; the load now says where a late consumer's time goes.

A run of 140 s followed (seed 11), in which a machine of brokers, a machine of compactors and the catalog's leader were killed. **It has no verdict and no figures.** Its final checks had not ended
72 s after the load did, when the machines had to be given up, and the load's records were not saved. One of the same two processes was 32 s behind after 48 s.

## Later code at a fifth of the rate

All 240 nodes and 20,000 partitions, so the catalog and the store get nearly the peak's requests, but 300,000 events/s from 120 producers. The busiest partition keeps its full 12,000
(`b5c1f98`, `--scale 0.2 --partitions 20000 --hot-rate 9600`). Brokers were 20 to a machine of 5 cores, with 768 MiB each, and compactors 10 to one of 4 cores, with 1,400 MiB. The catalog had 3 machines,
the store 4 and the load 7, all of 4 cores. Steal averaged under 1%.

| Ten minutes (seed 31): 180 million events, no violation | Target | Measured |
|---|---|---|
| Send to consume, p99 | 750 ms | **488 ms** (p50 260, p99.9 647, longest 3,421) |
| Table lag | 15 s | **10.1 s** at most |
| PUTs and GETs a second | 1,300 and 4,000 | **1,222 and 2,822** |
| New table files a second | 60 | **42** |
| Catalog: transactions, keys and bytes a second, and disk | 3,000, 25,000, 10 MB and 2 GB | **1,092, 5,100, 2.0 MB and 0.2 GB** |
| Busiest broker's CPU over the median's | 2 | **1.6** |
| Loading `live.order_events` (30,000 events/s) | | p50 0.8 s, p99 1.1 s |

**The replay was felt:** for the 8.6 s that it took, at 1.2M events/s, acknowledgements had a p99 of 1,054 ms. Its allowance is for each broker, and the twenty on a machine shared one tunnel.
Brokers that share a machine should share out `--replay-mib`.

Then 245 s of failures (seed 32), with a request timeout of 10 s. All 73.5 million events were acknowledged, no produce failed, and no promise was broken; lateness was measured and not judged.

![Latency, rate and table lag through the failures](plots/fleet-fifth-failures.png)

| What happened | Target | Measured |
|---|---|---|
| A machine of 20 brokers is killed, and started 15 s later | Writes again in 3 s; that minute's p99 under 2 s | The longest wait was **1.3 s**, and 2.2 s when they came back. The minute's p99 was 529 ms |
| A machine of 10 compactors is killed | Lag under 30 s, and under 15 s within a minute | **13.5 s** at most, and normal after 9 s |
| The catalog's leader is killed | Writes again in 3 s | The longest wait was **2.4 s**. The minute's p99 was 1,150 ms |
| 40 brokers are added | No failed produce; p99 under 1 s | The worst second's p99 was **513 ms** |
| A rolling restart of 240 brokers, 24 every 4 s | The same | The worst minute's p99 was **610 ms**. Two single seconds passed 1 s, and the longest wait was 1.8 s |
| A machine of 24 brokers is cut off silently for 20 s | | Its partitions waited 11 s, and some producers until it was back, 22 s. The minute's p99 was 5.3 s, and table lag was measured at 15.7 s |

## Sizing

From these runs, for traffic in which nearly every batch has one record. Larger batches cost less.

| Role | It used | Provide |
|---|---|---|
| Brokers | A core for 33,000 to 39,000 events/s at 7,500 each, and for 46,000 at 10,000 each. An idle one takes 0.4% of a core and 80 MiB. Eight brokers that shared 675,000 events/s on one machine did 87,000, with larger requests | Twice that, for replay, a surge and lost machines. Memory is `--memory-mib`, 2.5 GiB; the mean was 0.75 |
| Compactors | A core for 130,000 to 160,000 events/s, merging included | Twice that, to catch up after an outage, with 2.75 GiB each. More compactors than bands (one for 320 partitions) stand idle |
| Catalog | 2 cores on the leader, 1 on the others, and 1.5 GiB | Three machines of 4 cores, with disks that sync quickly. Its work follows brokers and lanes, not events |
| Network, for each 100,000 events/s | Brokers: 73 MB/s from producers, 68 to each consumer group, 20 to the store. Compactors: 36 in, 29 out | Room for a replay, which takes 2.25 times what is written to its partitions and 16 MiB/s more on each busy broker (`--replay-mib`) |
| Requests to S3 | $75 a month for each broker that has traffic, and about $4,500 for the compactors of 20,000 partitions | As few brokers as carry the load |

Choose machines whose cores are their own. A broker acknowledges in order, and a consumer takes one fetch in each round trip, so a single machine
that loses half its CPU shows in the whole cluster's p99. That was so in these runs. Work now [leaves a machine](../docs/operate/nodes.md#slow-nodes) that is much slower than the others.

## At ten times the size

On paper, from the figures above.

| Ten times the | Breaks first | Way out |
|---|---|---|
| Producers | Requests. At 666,000 a second they hold 2.3 events each, so they can only grow to one for each event, 1.5M, and brokers' CPU about doubles. Connections reach 660,000, or 3,300 a broker. Lanes' checkpoints grow tenfold | Fewer, larger brokers |
| Topics (540) | Nothing. But a busy table commits about every 4.5 s with five PUTs, and folds a file of its own: 2,000 tables would add about 2,800 PUTs a second, and pass the target for files sevenfold | `table.lag.ms` for the tables that can wait |
| Rate, with the same brokers and partitions | The hottest partition: at 100 MB/s, a consumer with default settings needs round trips under 5 ms. Then one lane's broker, at 130,000 events/s | More keys; larger fetches. Requests to catalog and store barely change |
| Brokers, idle | The catalog's leader, at 4 requests a second and 0.2% of a core for each broker: 8,000 a second and 4 cores. Every broker also hears of each that comes or goes | Fewer, larger brokers |
| Rate, brokers and partitions together | The catalog: 11,000 transactions, 50,000 keys and 56 MB a second, where one etcd stops at about 10,000 small ones. S3 needs 12,500 PUTs a second, over its 3,500 for one prefix until it has split the bucket | Several clusters, divided by topic |

## Repeating it

Write a layout ([`bench/fleet`](../bench/fleet) explains it), and on each machine:

```
export TARN_S3_ACCESS_KEY=... TARN_S3_SECRET_KEY=... TARN_GRACE=20s
bench/fleet layout format $HOST /data && bench/fleet layout start $HOST /data /logs
```

Then, on each machine of the load:

```
bench/fleet layout ready && bench/fleet layout describe > cluster.json
tarn load --cluster cluster.json --peers a:8000,b:8000,... --insecure --process $N \
    --scale 1 --duration 10m --grace 20s --retention 90s --timeline run.csv
```

On one machine it is `make build && bench/idle 200 40`, which needs about 40 GiB.

`bench/rates.py` adds up the nodes' metrics meanwhile, and `bench/plot-timeline.py` draws the plots. Watch each machine's steal time, and give the load enough network. A first trial with
16 machines for it had a p99 of 8 s, because one of them was saturated ([journal](moving-clients.md)).
