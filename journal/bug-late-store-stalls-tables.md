# Tables fell behind for as long as the store was very slow

The second case is fixed, and the first but for its first two minutes. Neither lost anything.

## Every request is over 3 s late

**How it showed.** At 3.5 s, a node made 460 calls of the 5,485 that the store would have served. `0abc5be` had no window, and did not stall.

**Cause.** A node's window took the delay for a queue, and held its background calls to four at once.

**Fix.** If half a minute with next to nothing in flight has not made the store quicker, the node takes its quickest call for the store's delay, up to 8 s.
Only calls that take a quarter longer then count as slow. Any quicker answer lowers the delay again (`objstore/delay.go`).

**Tests.** `TestAStoreThatIsOnlyLateIsStillUsedInParallel` fails without it. `TestTablesStillGiveWayInAQueueThatTheStreamFills` holds the other side.
On real processes, with 1,500 events/s to 54 topics and every request 3.3 s late for 250 s, one run each on a shared machine:

| | Longest lag of a table |
|---|---|
| `0abc5be` | 49 s |
| Before | 256 s: it grew until the delay ended |
| After | 122 s, by the time that the window had opened; lower from then on |

**Cost.** One node cannot be sure of telling delay from a queue that others keep steady. In virtual time, segments got the same share of an overloaded store
as before with 12 to 120 brokers, 85% instead of 91% with 200, and 89% instead of 92% with 300. On real processes, a store cut to 40 requests a second gave a median acknowledgement of 29 s before and 30 s after.

**Still open.** Tables stand for the first two minutes of such a delay. `TestTablesKeepMovingWhenEveryRequestBecomesSecondsLate` is expected to fail: of 256 callers that each
make a table's four calls in a row, one stands for 106 s. Opening the window faster was tried in virtual time, and not kept, since it shortens the wait little and takes from the stream under overload:

| Places added by each answer | Until 256 callers all have room | Segments' share of an overloaded store, 200 brokers |
|---|---|---|
| 0.25, as it is | 120 to 175 s | 84% |
| 0.5 | 92 to 117 s | 83% |
| 1 | 74 to 90 s | 81% |

## Uploads of half a minute

**How it showed.** While every upload took over about 22 s, no table advanced.

**Cause.** A folded file had to be committed within the 45 s by which the sweep's horizon trails, and that takes its own upload and then the commit's. It was dropped as stale, and folded again.

**Fix.** A commit pins folded files as it did merged ones: it applies only while their proposals stand, and the sweep keeps what is proposed. It has room for 32 pins, and gives them to the oldest files.
If a further one is below the horizon too, the rest waits for the next commit, and is not dropped.

**Tests.** `TestTablesAdvanceWhileEveryUploadTakesHalfAMinute`, and `TestABusyWideTableAdvancesInEveryBandWhileUploadsAreSlow` for a table with more files than pins.

**Cost.** One more condition in a commit for each of up to 32 files. An upload that takes longer than a call's deadline still fails.

**A queue of over 30 s,** in which every call failed and began again, was mended by that window: see `TestAStoreThatIsSlowForEverybodyWastesLittleAndRecovers`.
