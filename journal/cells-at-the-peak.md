# Cells at the peak, on separate machines

**Status:** a record of runs.

**The question,** written before the run. One machine of 32 cores carries a sixth of Larkfield's peak, and its brokers all lose CPU together. It cannot show whether 13 cells keep the p99 under 700 ms
at 1.5M events/s when hosts take CPU from some machines and not from others, whether a seat leaves such a machine in time, or what the brokers' cores and the bill come to.
The control is the last release, on the same machines.

**The second question,** written before the second set of machines: whether the fixes that the first runs led to hold, and what the changes to compactors and replay gain at this size.

## The runs

141 virtual machines, 2 ms apart, whose network is a tunnel on their own cores: 3 of the catalog (6 cores), and with 4 cores 20 of the store, 78 for 200 brokers, 10 for 40 compactors and 30 of load.
Three zones, defaults, and `tarn load --scale 1 --grace 20s --retention 90s --seed 21` for 130 s from a cold start. **One run each.** The control is `1a001b96`, run just afterwards on the same machines.
Every run acknowledged all 195 million events, and lost, doubled and changed none. No machine was replaced. The reports are `bench/results/peak-*.json`.

- **Quiet:** the hosts took a median of 0.1% of a broker's machine, and at most 6%. One machine of the load lost 31%. Cells are `528a9f85`.
- **Slowed:** the same machines and code. A tenth of the brokers' machines, and others every 25 s, kept their brokers to two cores and stopped them half the time, for 20 to 250 ms. One compactors' machine stopped a third of the time.
- **Noisy:** other machines, and `c515759e`. The hosts took a median of 5% of a broker's machine (11% in the control), and about half of the worst machines of the store and the load. Two compactors' machines lost over a third.

| | Quiet: control | cells | Slowed: control | cells | Noisy: control | cells | Target |
|---|---|---|---|---|---|---|---|
| Send to consume, p50, ms | 385 | 379 | 404 | 376 | 583 | **661** | |
| Its p99 | 691 | **712** | 1,137 | **929** | 51,999 | **5,999** | 700 |
| The p99 of a usual second | 632 | **623** | 962 | **614** | 7,767 | **4,345** | 500 |
| Send to ack, p99 | 515 | 529 | 1,015 | 748 | 1,245 | **3,147** | |
| Table lag, s | 20.0 | **14.3** | 26.1 | **16.1** | 94.0 | **68.8** | 10 |
| Brokers' cores | 37.6 | **32.7** | 42.0 | **33.6** | 44.1 | **29.0** | 22 |
| Compactors' cores | 22.2 | **20.1** | 21.9 | **20.5** | 23.4 | **19.9** | 15 |
| Events a core-second | 22,800 | 25,700 | 20,800 | 24,900 | 17,200 | 24,600 | 1.5 times |
| PUTs a second | 1,950 | 938 | 1,923 | 1,023 | 1,811 | 911 | |
| Replay, million events a second | 0.8 | 6.1 | 0.8 | 3.9 | 0.8 | 3.3 | |
| Loading `live`, p50, s | 1.3 | 1.3 | 1.5 | 2.1 | 3.4 | 2.6 | 1.5 |

On quiet hosts the store's bill fell from $0.015 to $0.0085 a GiB (`bench/bill`, at 620 bytes an event).

## What they show

- **On quiet hosts cells gain no latency.** We had expected 100 ms. A flush gathered for 117 ms on average, its PUT took 130, and a reader waited 67 for its GET and 31 for earlier ones.
- **A slowed seat left in one or two seconds,** and each turn still cost three or four seconds at a p99 of 1.1 to 1.5 s. The worst was the cold start, at up to 5.5 s: swaps overlapped, and splits in their backlog took 13 cells to 20.
- **On noisy hosts both versions fail,** and cells are worse than the control at the median and in acknowledgements, though their brokers lost less CPU. A fifth of the segments had a late claim (72 a second, against 0.5), PUTs took 176 ms,
  earlier claims 74, and 13 cells again split into 20. The starved machines of the store and the load should have been replaced. As they were not, this run cannot tell their share from Tarn's, nor from that of the changes between the two commits.
- **Spares cost 7 to 10 cores,** at a median of 0.04 each. The control's idle brokers cost nearly as much each, but it has few.
- **The second question is not answered:** the later code met only noisy hosts, and its compactors showed no gain in cores there.

## Before cells land

- `make test-fleet` and the full CI have not run on them, and nobody independent has tested them on real processes. [A reading](cells-read-independently.md) lists what is weaker.
- `TestSlowBrokersMakeFewEventsLate` ran once, on a machine at a load of 400. It collapsed, seats were replaced every few seconds, and it reached its deadline with consumers behind. It then called acknowledged events unreadable.
  That is probably only the deadline, but it was not shown.
