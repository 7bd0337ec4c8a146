# The main job after the fixes of level 7

**Status:** a record.

## Without faults, against level 6

A machine of 32 cores that ran nothing else. The two commits ran alternately, three times each, at 600,000 events/s:

    STORE_IN=/dev/shm bench/run --no-sql --zones a,b,c --brokers 9 --compactors 4 --grace 10s -- --zones a,b,c --scale 0.4 --duration 40s --retention 30s

| | `0e9b0423` | `cf1bbc95` |
|---|---|---|
| Events a core-second | 28,300; 31,800; 32,000 | 33,900; 34,000; 35,100 |
| Brokers' cores | 9.9; 8.7; 8.8 | 8.0; 8.2; 7.9 |
| Compactors' cores | 8.1; 7.1; 7.1 | 7.0; 6.9; 6.7 |
| Longest table lag, s | 9.8; 8.2; 7.9 | 8.0; 8.7; 8.8 |
| Bytes kept for each event | 120 | 121 |
| Verdict | One run had a p99 of 1,350 ms. Two kept every promise | All kept every promise |

So the fixes together show no cost here. The gain is probably not theirs: the later commit also spreads late consumers' reads, and its replay ended in 6 s where the earlier took 25.
No fix was timed by itself. This load has no transactions, erasures, log buckets or `latest`, so it says nothing of those costs. Some fixes came after that commit.

## With faults

One run of `12a8235a` on a busy machine: nine brokers in three zones, three compactors and three members of the catalog, under `tarn load --zones a,b,c --scale 0.05 --duration 100s --seed 70110`.
Every five seconds or so a script hit a node at random. That made six SIGTERMs of brokers, four SIGKILLs of single nodes, four pauses of two to five seconds, and one SIGKILL of a whole zone's brokers.

All 7,500,000 events were acknowledged, and read once and in order. The p99 was 622 ms, and tables lagged by at most 9.3 s. `tarn check` then found nothing. Only one of the pauses hit a broker.
