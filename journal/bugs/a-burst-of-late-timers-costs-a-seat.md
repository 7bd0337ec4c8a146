# A burst of late timers cost a healthy broker its seat

**Found** by CI, which failed `TestAHealthyClusterAndACleanStopLogNoWarning` on "cpu: 102 ms, against 8 ms for its peers", and then by an independent review, which saw it in 2 of 16 runs on busy cores.
Both times there the broker had a TLS handshake in hand.

**Cause.** Three late looks of eight, which is under a second, convicted a seat. A broker's own work excused it only through the bytes that it wrote, so logins and reads counted for nothing.
Nothing asked whether a request had been there to suffer. An earlier fix raised the threshold at light load, and the bursts passed that too.

**Fix.** A seat also reports the delay that it has kept reaching for three seconds, in looks in which it had requests in hand (`vitals/waits.go`). That must pass the same limit.
Until it has, the seat's calls are not judged either: a stall makes them slow too, and the same bursts then cost the seat for "store".

**Not chosen.** The time from a request's arrival to its answer, which has other brokers' claims in it. The kernel's run-queue wait, which only Linux tells, and which is also how a crowded machine shows.

**Cost.** A seat that is short of CPU is found later. In virtual time, from 100 runs each:

| Fault | Median | Slowest |
|---|---|---|
| Stopped for 40 or 50% of the time | 3.3 s | 3.7 s |
| Each segment takes 100 ms longer to encode | 3.1 s | 3.3 s |
| Stopped for 100 to 200 ms, half of the time, under 1 MB/s | 4.1 s | 10 s |

On real processes the first took 1.1 to 1.9 s before. The last is at the edge of what counts at light load. A frozen seat, and a slow way to the store or the catalog, are found as soon as ever.

**What remains.** With the race detector on five cores, the healthy cluster's test passed 8 times of 8 with one cluster at a time. With two at once, beside other programs, 2 of 6 clusters swapped a seat whose requests
had really waited for seconds, at 309 ms. The spare shared those cores, so that swap cures nothing.

**Tests:** `TestABurstOfLateTimersCostsNoSeat`, `TestTimersThatWereLateBeforeAnyRequestCameCostNoSeat`.
