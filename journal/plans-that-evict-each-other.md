# A plan that is being made or used is never evicted

**Status:** stands.

**The problem.** At 1.5M events/s on separate machines the catalog lost power for 27 s. Five minutes later, events from then were still being acknowledged, and producers had been told `REQUEST_TIMED_OUT` 851,281 times.
After the load had stopped, the last 3M events took 68 s. All 30 load machines stalled together, and then got bursts about 9 s apart, in multiples of 1,300 events: full batches. In the last 40 s no broker logged backpressure or a failed write.
That pointed at a hot partition, and at the one silent wait of 8 s: [reading a retry's original](retries.md).

An offset that is older than a broker's memory is read by a plan, and a partition kept 16. The seventeenth request evicted the stalest, **even one that was still being made**.
The end of any plan wakes every waiting reader, and each that finds none asks again. So with 200 retries at 200 offsets, plans were evicted before they ended, and all 200 timed out together and came again.
It ended only when some plan survived by luck. The partition's consumers use the same 16 places.

## Options

`TestABusyBrokerConfirmsAHotPartitionsOldRetriesAtTheFirstAttempt` sends 200 retries of 256 KiB, whose originals are in the table. Times are simulated, and it gives up after a minute.

| Option | Until all are confirmed | Failed attempts |
|---|---|---|
| Before, 10 runs | 0.7, 9, 17, 17, 58 and 61 s; four gave up | 0 once, else 200 to 1,400 |
| Read originals without the replays' pace or read-ahead (`c315dd50`, which also has the last row) | By itself it gave up too. With that row, 0.7 s | 1,400, and 0 |
| **Keep plans that are in the making, or were used in the last second.** 24 runs | 0.6 to 1.1 s | 0 |
| That, and at most 16 in the making for a partition. 20 runs | 0.7 to 1.1 s | 0 |

The third was chosen. A partition may have more than 16 plans, but only while they are in use, and the broker's bound on those in the making stays. The second bound gained nothing, and failed an existing test of the first.

**Wrong guesses.** That the intake's window starved them: the slowest stretch had no backpressure. That the replays' pace did: a retry's own block counts as a write to its lane, once for each waiting reader, so the pace stood at 1.2 GB/s.
That stock consumers alone would show it: 250 at different offsets were all served without the fix, from a calm catalog.

**Not shown.** The run has no metrics from after the fault, so the link to it is the matching rhythm, and it has not been repeated with the fix. Seats were also being swapped every few seconds, and each swap makes new retries.
