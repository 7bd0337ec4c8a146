# After a swap, retries timed out without end

**Seen** at three times the peak on separate machines: 656,660 events were never acknowledged. The report had 859,622 `REQUEST_TIMED_OUT`, where the run before had 11. Its logs are gone, so the cause is that of a small run which failed in the same way.

**Cause.** A slow seat's connections are cut, and it goes on committing what it has read. So its successor gets 10,000 to 50,000 retries, mostly of one event, and [reads the original of each](k1-false-retries.md).
After about eight seconds those are in table files, where each costs a page group. Each read also counted as the start of a replay: it was paced, read far ahead, and pinned what it had loaded for three seconds.
The reads passed the timeout, and all the requests behind them on their connections waited. The producers sent them again, and the successor was swapped in its turn.

**To see it** takes one cell in three zones, with 75,000 events/s from 600 producers. One seat is stopped on and off until it is swapped, and the load is then paused for 11 s. That left 348,186 events unacknowledged.

**Fix.** The comparison stays exact, and reads less. These are single runs of that scene, on six cores that it fills.

| Change | Not acknowledged | `REQUEST_TIMED_OUT` |
|---|---|---|
| None | 348,186 | 36,475 |
| The read is a lookup: not paced, with nothing read ahead or kept | 338,007, after a second swap. Another run had no second swap, and recovered | 43,865 |
| **And it finds the original's block,** through the checkpoints' trails of the last 20 s. Waiting lookups look again only every 20 ms | 0 and 0, with no second swap | 0 and 0 |
| Not chosen: an equal fingerprint answers a plain retry, with no read ([patch](../set-aside/retries-by-fingerprint.patch)) | 0, through a second swap | 0 |

With the fix, none was left after pauses of 20 s and, at 50,000 events/s, of 24 s, nor when the successor was stopped on and off in its turn. Comparisons still took up to 5 s.
Originals that are over 20 s old still cost a page group each. No run failed on that, but none had more than 17,000 retries after such a pause.
In one run a connection was silent until its client's timeout of 30 s, though the brokers had caught up. The cause was not found.

The fingerprint is the cheapest, but 32 bits can be made to collide, and a retry is to be acknowledged only if it is the same events.
The blocks of a seat's last seconds are tens of megabytes. The page groups that hold the same events have all zones' for ten seconds, which is more than the cache.
Letting a slow seat answer before its connections are cut would make fewer retries, and its clients later. That was not tried.

**Cost.** A successor reads up to eight trails for each band, once. A user's retries can decode table files at full speed, on all threads but one.

**Tests:** `TestLookupsOfRecentEventsReadTheirBlocksThoughTheyAreFolded`, `TestLookupsOfFoldedEventsAreNoReplay` and `TestRetriesOfManyLanesAreReadInTurn`.
