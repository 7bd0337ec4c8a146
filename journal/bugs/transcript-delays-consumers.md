# Waiting for the transcript made events late for their consumers

**How it showed.** Once [acknowledgements waited for the transcript](a5-lost-catalog-loses-events.md#under-load), 900,000 events/s on one machine took 1.8 s to reach consumers (p99).
With the wait turned off, two runs of three took 539 and 614 ms, so the wait is the cause. The third, the first on its machine, took 2.0 s.

**Causes, and what was done.**

1. *A producer held its events back for a whole round trip.* Its five requests were answered together, spent within five lingers, and answered together again.
   A broker now spaces the replies to a full window by a fifth of the round trip. In the simulation, with a store of 200 to 250 ms, the p99 fell from 1.35 to 0.81 s: `TestAFullWindowHoldsNoEventBackForLong`.
2. *Each image waited for the one before to be confirmed,* and the longer it waited the more it held. It now begins as soon as that one is stored:
   `TestAnImageIsWrittenWhileTheOneBeforeIsConfirmed`. `TestNoEntryIsVouchedForWhileNoImageCanBeConfirmed` and `TestNoImageIsBuiltOnOneWhoseConfirmationHasLost` guard what that could break.
3. *A request kept its bytes while it waited,* so a broker could take no more than 320 MiB in each wait. They are now given back at the commit:
   `TestARequestThatWaitsForTheTranscriptHasGivenBackItsBytes`, `TestAProduceThatIsWrittenButNotAnsweredHoldsLittleMemory`. That this limit was reached in a run is arithmetic, and was not observed.

**Tried and undone.** Under load the turn to record passed between up to ten nodes in ten seconds. Waiting for a slow holder three times as long as usual ended that, but the p99 was 833 to 976 ms
with it, and 736 and 799 without. To replace a slow holder is worth the images that are written twice.

**Measured** on 32-core machines whose hosts had other work, with the generator and the store beside the cluster. Pairs of commits were run alternately, three times each.
The first run on a fresh machine was the worst nearly every time, and is marked \*.

```
STORE_IN=/dev/shm bench/run --no-sql --brokers 8 --compactors 4 --grace 10s -- --scale 0.5 --duration 60s --retention 30s
```

| Code | Events/s | At the consumer, p99 in ms | Acknowledged, p99 in ms | Events a core-second |
|---|---|---|---|---|
| `ea5e78b` | 750,000 | **3,697**\*, 968, 838 | 4,755\*, 1,511, 1,330 | 34,100\*, 39,400, 39,500 |
| `9753efb` without the longer wait, as now | 750,000 | **2,499**\*, 736, 799 | 4,019\*, 1,609, 1,766 | 32,200\*, 34,900, 35,000 |
| `0abc5be`, after a run to warm up | 750,000 | 472, 481, 471 | 487, 491, 482 | 43,700, 42,900, 43,100 |
| `21df16b`, alternately with those | 750,000 | 888, 741, 817 | 1,990, 1,740, 1,835 | 34,900, 36,100, 35,300 |
| `0abc5be` again, after a run to warm up | 750,000 | 467, 487, 471 | 475, 496, 481 | 44,100, 43,300, 43,600 |
| `0529aa6`, alternately with those | 750,000 | **1,093**, 888, 900 | 2,507, 2,002, 1,819 | 34,800, 33,700, 34,900 |
| `0abc5be` a third time, with its run to warm up | 750,000 | **1,353**\*, 494, 491, 470 | 1,472\*, 508, 500, 485 | 38,300\*, 40,100, 41,300, 41,200 |
| `586556e`, alternately with those | 750,000 | **1,658**\*, **1,031**, 826, **1,192** | 3,233\*, 2,253, 1,864, 2,607 | 31,600\*, 31,600, 32,400, 33,100 |
| `0abc5be` a fourth time, with its run to warm up | 750,000 | 604\*, 494, 469, 477 | 616\*, 511, 478, 489 | 40,200\*, 43,000, 43,600, 44,000 |
| `b2dbce3`, alternately with those | 750,000 | **1,132**\*, **1,034**, 848, 833 | 2,309\*, 2,319, 1,959, 1,715 | 35,400\*, 34,600, 35,600, 35,300 |
| `0abc5be` a fifth time | 750,000 | 627\*, 464, 468 | 641\*, 474, 477 | 39,900\*, 43,800, 43,600 |
| `e8d1f2c`, alternately with those | 750,000 | 941\*, **1,098**, 863 | 2,145\*, 2,537, 2,087 | 34,600\*, 33,200, 35,300 |
| `0abc5be` | 900,000 | **5,839**\*, **1,122**, **1,004** | 6,219\*, 1,076, 1,064 | 41,900\*, 44,600, 43,100 |
| `467741c` | 900,000 | **never caught up**, **5,847**, **3,459** | 42,335, 8,383, 5,999 | 24,500, 35,500, 35,000 |

Only the runs in bold broke a promise. The last two rows, with `--scale 0.6`, are from one machine, whose host took away up to a seventh of its time. There even `0abc5be` missed the second, and the newer code's tables lagged by 24 s or more.
In its worst run consumers were 77 s behind when the run ended, and 1.4% of the events had not been acknowledged.

**Cost.** Up to twice as many images, each a PUT and a LIST with their twins. An acknowledgement to a full window comes up to 1.2 s later. The later code does about a tenth fewer events
a core-second than `ea5e78b`. It also has the other fixes of format level 3, and we did not measure their shares.

`0529aa6` has wider fingerprints, traces of retries, first commits that wait, and a collector that starts earlier. Its compactors took 9.8 cores against 6.2 at `0abc5be`, and its largest catalog member 1,340 MiB against 880.
In its late run the host took away a sixteenth of the machine's time.

`586556e` also compares one more key in each commit, and has some thirty other fixes. Its share of `0abc5be`'s events a core-second is 0.79, where that of `0529aa6` was 0.80, so the slower machine explains most of the difference.
Its tables lagged by 11 to 14 s, and by 16.8 s in the run to warm up.

`b2dbce3` also checks an absence before commits and reads. Its share is 0.81, so those checks cost nothing that this can measure.
An earlier series of the same two commits is not in the table: in five of its six runs the host took away a fifth to two fifths of the machine's time. There `0abc5be` was seconds late twice and tens of seconds once, and `b2dbce3` tens of seconds both times.
In the sixth, `b2dbce3` took 746 ms.

`e8d1f2c` has the last fixes. Its share is 0.79, and its tables lagged by 10 to 13 s.

**Still open.** At 750,000 events/s the second is missed about as often as it is kept. At 900,000 that machine's cores are full, and the second is missed. It may be missed by more than at `ea5e78b`, whose p99 was 1.6 to 2.2 s on a quieter host; the two were not run side by side at that rate. And a producer with one request in flight
still holds its events for a whole round trip, which is three requests to the store in a row: `TestEventsReachConsumersWithinASecondThoughTheTranscriptIsSlow`.
The third, the LIST, could go only if a restore trusted clocks in place of it, and a paused node could then acknowledge what the restore had missed.

**A check from outside that missed the second by far.** On `d715446`, at 450 events/s, an independent checker's consumer had a p99 of 32 s, and once before of 41 s. The later time, the host took about half of the machine's CPU,
and the checker's own timers were late. In four more runs a consumer in a process of its own saw 260 to 310 ms. Whether Tarn was late in those two runs is not known. No event was lost or wrong.
