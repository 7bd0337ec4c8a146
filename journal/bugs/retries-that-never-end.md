# After a swap, retries timed out without end

**Seen** at three times the peak on separate machines: 656,660 events were never acknowledged. The report had 859,622 `REQUEST_TIMED_OUT`, where the run before had 11. Its logs are gone, so the cause is that of a small run which failed in the same way.

**Cause.** A slow seat's connections are cut, and it goes on committing what it has read. So its successor gets 10,000 to 50,000 retries, mostly of one event, and [reads the original of each](k1-false-retries.md).
After about eight seconds those are in table files, where each costs a page group. Each read also counted as the start of a replay: it was paced, read far ahead, and pinned what it had loaded for three seconds.
The reads passed the timeout, and all the requests behind them on their connections waited. The producers sent them again, and the successor was swapped in its turn.

**To see it** takes one cell in three zones, with 75,000 events/s from 600 producers. One seat is stopped on and off until it is swapped, and the load is then paused for 11 s. That left 348,186 events unacknowledged.

**Fix.** The read is a lookup: not paced, with nothing read ahead or kept. In simulated time, 48 lookups of three files take 4 round trips, where they took 80.
**That is not enough.** Of two runs with it, one recovered. In the other the successor was swapped too, and 338,007 events were left.

**Cost.** A user's retries can now decode table files at full speed, on all threads but one.

**Tests:** `TestLookupsOfFoldedEventsAreNoReplay` and `TestRetriesOfManyLanesAreReadInTurn`.
