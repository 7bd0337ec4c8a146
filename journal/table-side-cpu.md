# Where the compactor's CPU goes, and what did not remove it

At scale 0.45 the [baseline](baseline.md) fills 32 cores, and its compactors take 11.4 µs an event. A profile at scale
0.15 (busy machine, so only shares): splitting values 21%, rendering them back to compare 8%, encoding folded files 16%,
merging 22%, reading blocks 8%, manifests 4%. No function has over 6%. It allocates 14 GB in 40 s, which we took for the
cause; but the allocator, with clearing and collecting, is under a tenth.

## Huge pages: kept (ab82e34)

Nearly every event belongs to another partition than the last, so we expected TLB misses to cost a fifth. The kernel gave
huge pages only on request, and Go does not ask; `node/heap` does. A quiet machine, scale 0.45, 30 s, one run each, in
cores of brokers / compactors / generator:

| | ec68bd0, small pages | ab82e34, huge pages |
|---|---|---|
| Defaults | 6.9 / 7.1 / 9.5; late, p99 15 s | 7.3 / 6.3 / 6.7; p99 528 ms |
| `GOGC=400` | 7.7 / 6.7 / 7.0; p99 549 ms | 7.3 / 6.3 / 6.4; p99 537 ms |
| And four threads a node | 7.3 / 6.4 / 6.6; p99 569 ms | 6.8 / 6.0 / 6.0; p99 525 ms, lag 10.6 s |

The gain is 5 to 9%. The late run was the first on a new virtual machine, with 32% of its time in the kernel, and says
nothing about page sizes. Collecting less often gains nothing. Fewer threads gain 5%, but one of those two runs lagged, so
we left them.

## Encoding

`bench/fold`, with the versions side by side on one core of a busy machine. µs an event for `app_events` and
`service_calls`; compare only within a row.

| Against the version before | Fold | Merge | |
|---|---|---|---|
| Remember each column's encoding for eight row groups (5c1fdbd) | 7.93 → 7.86, 6.81 → 6.84 | 3.58 → 3.45, 3.66 → 3.47 | kept |
| Do not compress folded files (a36577d) | 4.14 → 3.61, 3.85 → 3.61 | 2.51 → 1.97, 3.15 → 2.70 | removed in c8ac120 |
| A profile-guided build | 4.14 → 4.02, 3.85 → 3.76 | 2.51 → 2.32, 3.15 → 3.14 | not adopted |

A folded file is rewritten within minutes, so compressing it looks wasted. Not doing so saves 10 to 16%, but the file
grows from 150 to 254 bytes an event. The store, every query of recent data and the grace period all pay for that.

The profile gains about 3%, makes the compiler build every dependency again, and has to be kept fresh.

Copying row groups would avoid most of the merge, at twenty times the bytes for a replay
([merging-table-files.md](merging-table-files.md)). Skipping the comparison would give up exact replay. Neither would
reach the target: compactors that cost nothing would leave 25 µs an event on the machine, where scale 1 allows 21.

## The generator (b4d5787)

A seventh of its time was adding an event to a batch, mostly waiting for memory. It now makes sixteen events, reads all
that they will touch in one loop, and then adds them. Two clusters side by side at scale 0.1 on a busy machine, once: 1.09
cores before and 1.04 after, which is within the noise. At scale 0.45 it takes 6.7 to 6.8 cores, and the baseline's 7.1 to
7.9. It remains 28% of all the CPU. The stand-in store is 5%, and we left it alone.
