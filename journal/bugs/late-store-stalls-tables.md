# Tables fell behind for as long as the store was very slow

The second case is fixed, and the first unless the delay is very uneven or rises again. Neither lost anything.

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

### The first two minutes

**How it showed.** Tables still stood at first. Of 256 callers that each make a table's four calls in a row, one stood for 106 s.

**Cause.** The window shrank to four, waited half a minute there, and opened slowly. Opening the window faster was tried in virtual time, and not kept, since it shortens the wait little and takes from the stream under overload:

| Places added by each answer | Until 256 callers all have room | Segments' share of an overloaded store, 200 brokers |
|---|---|---|
| 0.25, as it is | 120 to 175 s | 84% |
| 0.5 | 92 to 117 s | 83% |
| 1 | 74 to 90 s | 81% |

**Fix.** The window's first cut halves the calls, which shortens a queue. If the calls before it took about equally long, and so does the first after it, the node
takes that for the delay and undoes the cut (`objstore/firstcut.go`). A first version did not ask for equal calls, and took a queue that had doubled and been halved for a delay.

**Tests.** `TestTablesKeepMovingWhenEveryRequestBecomesSecondsLate` fails without it: the longest standstill is now 17 s. `TestTheFirstCutTakesNoQueueForADelay` holds the other side.
On real processes, with 1,600 events/s to 54 topics and every request 3.3 s late, one run each: before, no table committed for over 90 s, and the first commits lagged by 102 to 106 s.
After, commits began again within 20 s, and their mean lag in any ten seconds was 21 to 31 s. Before, it also settled at about 30 s.

**Cost.** None was found. In virtual time, with 2 to 200 brokers and four compactors of 16 to 128 callers, the segments' share of a store that becomes overloaded was within about a point of what it was.

**Left open then,** and fixed in [bounded-health-checks](../bounded-health-checks.md). The cut is judged once in a slow spell, since repeating that could take an ever longer queue for the delay. A delay that rises again, or whose calls differ by much more than half,
is found in the slow way. `TestTablesKeepMovingWhenALateStoreBecomesLaterStill` is expected to fail: from 3.3 s to 5 s, a table stands for 145 s.

## Uploads of half a minute

**How it showed.** While every upload took over about 22 s, no table advanced.

**Cause.** A folded file had to be committed within the 45 s by which the sweep's horizon trails, and that takes its own upload and then the commit's. It was dropped as stale, and folded again.

**Fix.** A commit pins folded files as it did merged ones: it applies only while their proposals stand, and the sweep keeps what is proposed. It has room for 32 pins, and gives them to the oldest files.
If a further one is below the horizon too, the rest waits for the next commit, and is not dropped.

**Tests.** `TestTablesAdvanceWhileEveryUploadTakesHalfAMinute`, and `TestABusyWideTableAdvancesInEveryBandWhileUploadsAreSlow` for a table with more files than pins.
`TestACommitFailsIfThePinnedProposalIsGone` guards what makes a pin safe.

**Cost.** One more condition in a commit for each of up to 32 files. An upload that takes longer than a call's deadline still fails.

**A queue of over 30 s,** in which every call failed and began again, was mended by that window: see `TestAStoreThatIsSlowForEverybodyWastesLittleAndRecovers`.
