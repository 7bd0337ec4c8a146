# The baseline

**Status:** a record of runs.

**0375df2** (tag `baseline`) is the first commit on which `tarn load --workload larkfield` passed with typed tables.

Its highest rate over two minutes is **675,000 events/s** (scale 0.45), and that is its edge: it kept every promise in two
runs of four, and in the others its p99 was 4 and 5 s. Rates between 0.45 and 0.7, and below 0.45, were not tried.

These are the first runs, on a 32-core machine with nothing else on it, alternating with 34c897d of the same day. The
other three are in [benchmarks.md](runs-one-machine.md).

```
bench/run --brokers 8 --compactors 4 --grace 10s -- --scale S --duration 2m --retention 30s
```

| Scale | 0375df2 | 34c897d |
|---|---|---|
| 1 | Stopped after 36 s: 320,000 to 690,000 events/s, p50 24 s | The same: 430,000 to 800,000, p50 18 s |
| 0.7 | Stopped after 36 s: 330,000 to 790,000, p50 11 s | The same: 480,000 to 1,070,000, p50 7 s |
| 0.45 | No violation | No violation |

| At scale 0.45 | 0375df2 | 34c897d |
|---|---|---|
| p50, p99, p99.9 | 278, 858, 1,367 ms | 258, 563, 735 ms |
| Table lag; `live` p99 | 11.8 s; 3.1 s | 9.0 s; 2.1 s |
| Events a core-second | 37,458 | 40,267 |
| Cores: brokers, compactors, catalog | 7.8, 7.7, 2.0 | 7.8, 6.8, 1.9 |
| Cores: generator, store | 7.1, 1.1 | 6.9, 1.1 |
| Largest broker, compactor | 2,190, 1,823 MiB | 2,061, 2,449 MiB |
| Records a batch; table bytes an event | 1.10; 125 | 1.08; 127 |
| PUTs, GETs, transactions a second | 272, 889, 249 | 259, 886, 231 |

No one part broke at the higher rates. The machine ran out of CPU (7 to 13% idle), and throughput then fell below what
it is at 0.45. The scale 1 runs were also the first on a new virtual machine, whose untouched memory is slow.

**The wrong guess.** Eight quiet cores at scale 0.15 gave 65,000 events a core-second, so we expected scale 1 to need 33
cores and nearly fit. This machine gave 37,000 to 40,000 at every scale from 0.1 up, and its floor grows by half under
load, so figures from two machines cannot be compared.
