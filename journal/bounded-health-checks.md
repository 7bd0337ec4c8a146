# Health checks that cannot hurt

**Status:** partly. [vitals](vitals.md) replaced the rounds of probes. The budgets for hedges and retries stand.

**The problem.** On 200 brokers the peak collapsed, and health checks were the first link. One stall of 0.4 s started an examination, and a node that had once been involved probed until
*no* node was in doubt. Every probe was 256 KiB to one key, with up to seven hedges. That key's store node ran out of descriptors, its neighbours were struck for passing requests on,
and slow segments raised more doubts. On one machine, 40 brokers and a store with twice their quiet rate showed it: 6.2 MB/s of PUTs became 124, and the p99 was still 3.9 s 45 s after the last stall.

The rule since: what a node sends beside its work is either paid for by its own successes, or has a fixed limit for the whole cluster.

On real processes, one run each, with all of the changes below. One broker is stopped for 0.4 s every two seconds, for 40 s:

| Brokers | PUT MB/s, quiet and at worst | p99 45 s after the last stall |
|---|---|---|
| 20 | 2.1, 2.2 | 0.6 s |
| 40 | 3.5, 3.7 | 0.7 s |
| 40, with the store at twice their quiet rate | 3.6, 3.7 | 0.8 s |
| 65 | 5.1, 5.5 | 1.0 s |

With one store node of 20 hung, five nodes avoided up to 20 endpoints each before, and none after. Nothing was acknowledged in either run, since every acknowledgement waits for a listing.

## Probe rounds

| Option | |
|---|---|
| Stop probing when no longer involved, with smaller probes | Tried in a sketch: 8.4 MB/s at worst. But under overload every node is involved, and reports and pings were not bounded at all |
| At most ten probers | Tried in a sketch. Fifty slow nodes of 200 were not avoided in four seconds |
| A ration of probes for each node | Tried and undone earlier ([why](bugs/probes-keep-a-slow-store-slow.md)). It also grows with the cluster |
| **Judge by real work, infer idle nodes from their machine, and give suspects places** | Chosen |

A round has 5 to 12 places for suspects, 5 for retests, and a panel of 7, which prefers busy nodes. A node probes only while it makes under three such calls a second.
Real PUTs are scaled by their size to compare with probes of 16 KiB. Three of the panel ping the others. A node that holds producers back, and still uploads half of its usual bytes, is not judged.

Each part was taken out alone, at 240 overloaded nodes in virtual time, beside 70,000 real calls:

| | Probes | Reports, suspicions, judges | Pings |
|---|---|---|---|
| As it is | 130 | 1,130 | 1,560 |
| Every suspect has a place | 900 | 9,200 | 24,200 |
| Probes in spite of real work | 3,100 | 1,160 | 1,680 |

**Cost.** When more nodes are sick than there are places they are found in batches: 15 of 60 within 12 s, not 4. An idle node is avoided with the busy node of its machine, even if only that process is sick,
until its own retest. A probe of 16 KiB meets less packet loss than one of 256, so a lossy node may pass a retest and be found again by its work. The limit is fixed, so in a nearly idle cluster
a round is more than a few percent of the work: up to 35 small PUTs a second from an idle panel. Pings no longer cover idle nodes outside the round.

**Wrong guesses.** A compactor with a slow store had been found by the probes of *another* mechanism, which passed through its timer. With those gone it never suspected itself, so its GETs now count.
And a judge renewed a suspicion twice in one transaction when the node was on the panel too, which the catalog refuses.

## Hedges, retries and endpoints

| Change, each alone, in virtual time | Before | After |
|---|---|---|
| A troubled success earns 0.03 of a hedge, not 0.1, and a hedge that wins is paid back. Hedges and retries of 240 nodes on a slow store that fails 2% | 10.5% | 5.2% |
| Retries have a budget. 1,000 calls in an outage of 20 s: retries that failed, and time to the last success | 30,965; 1.1 s | 90; 1.7 s |
| An endpoint is struck only when another answers the same call. One store node of 20 hangs | A healthy one is avoided after 180 calls | None in 12,000 |
| One fresh attempt replaces all overdue ones of a call. Requests a call, with that node hung | 1.45 | 1.30 |
| Three brokers at a time answer a store check. Probes of 60 brokers in a minute's outage | 4,263 if all do | Under 360 |

Trials of an avoided endpoint come once in 32 calls, and no longer make a hedge free. A broker warns its clients three times at once, and then once in 20 s.

A healthy `standard` store still gets 9% more requests than calls, and `storm` 19%. A limit of a few percent there would give up the tail that [hedging](hedging.md) buys, and those hedges stop when calls turn slow.
Twins are not counted: they are bought on purpose, and stop under strain. A store that fails over a fifth of all requests now makes calls wait for their retries.

## A slow or uneven store

| Fault | Fix | By itself |
|---|---|---|
| [Brokers left an unevenly late store](bugs/brokers-leave-an-unevenly-late-store.md) | A broker waits 1.5 times its slowest recent answer, and three times what its peers needed, up to 12 s | Brokers left in 5 of 5 runs without the first, in 2 of 20 without the second, and in none of 40 with both |
| [Tables stood when the delay rose again](bugs/late-store-stalls-tables.md) | A cut of the window that gained nothing may be judged again | 145 s became under 45 |
| Tables stood for 10 to 20 minutes when answers took 2 to 8 s at random | A slow call that a timely one overtook does not shrink the window, and the second cut is judged if the first cannot tell | Each alone still left some ranges standing for over ten minutes. With both, under 45 s in all six ranges |
| A new judge blamed a node for an outage's end | For its first 6 s it excuses delays from 2 s, unless it knows that there was no round | The excused node keeps its place among the third that may be avoided. At first a less slow one took it |
| A node that was used to a slow store did not notice its peers recover | While it is slow by any standard it asks again, after 10 s without a round, or 60 s below a second | It is avoided within 20 s |

A broker that really is cut off from a late store now leaves later, after up to about 25 s. A row of outages, seconds apart, used up a healthy node's excuse at the third. It is now renewed when the node is quick for 1.5 s between two, which a sick one never is.
