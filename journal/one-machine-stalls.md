# Stalls on one machine

**Status:** stands.

## The problem

At 45d3d01, six runs between scale 0.7 and 1 went well for 28 to 48 s. Then all acknowledgements stopped, for seconds at a time, and the
p99 ended at 8 to 36 s. Either Tarn stalled, or the one virtual disk did, which the stand-in store (over 500 MB/s, synced) shares with the catalog.

## The test

Scale 0.7 for 75 s at ab2de5e, twice on one machine. Beside each run, a separate process appended 100 bytes to a file on that disk and synced it,
ten times a second. Another of its threads only slept, to show a pause of the whole machine.

| The store's objects | Acknowledgements | p99 | Longest syncs | Longest oversleep |
|---|---|---|---|---|
| On the disk | Steady for 50 s, then none in three of the next five intervals of 2 s | 15,887 ms | Eight of 0.4 to 1.0 s, all 54 to 63 s after the probe began | 0.02 s |
| In memory | Steady | 578 ms | 0.07 s | 0.02 s |

The disk stalled for a process that has nothing to do with Tarn, in the same seconds, and the stalls go when the store leaves it. So the benchmarks keep the
store's objects in memory (`STORE_IN`), and the catalog stays on the disk. We did not separate the store's waits from the catalog's, or find why the disk
slows: on another machine, runs on the disk (cd1edc9) were much like those in memory.

## Lowering the compactors' priority

`bench/run` puts compactors at nice 7, because a table has seconds to spare and the stream has not. It was never compared alone. Without it (cd1edc9), scale 0.8
had a p99 of 1.3 and 2.0 s; with it (45d3d01, another machine), scale 1 ran at about 1.0 to 1.2 s until the disk stalled. Over ten minutes at 0.7, with the host
withholding 6% of the cores, one table fell 223 s behind and the stream was late all the same (1.8 s). A low priority may have added to that lag.

## A flush of 200 ms

At scales 0.7, 0.85 and 1 (45d3d01), always waiting 200 ms gave 7 to 12% more events a core-second and 26 to 40% fewer GETs. All six runs stalled, so they say nothing
about latency, and the default stays. The rows are in [the benchmarks](runs-one-machine.md#the-highest-rate).

## Ten minutes at half of the peak

At scale 0.5, with the store in memory and the compactors at normal priority, ten minutes kept every promise: p99 454 ms and table lag 7.7 s
(fcf7313, one run). Both the scale and the priority differ from the late runs, so it does not say which of them mattered.
