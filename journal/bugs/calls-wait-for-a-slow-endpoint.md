# Calls waited for a slow endpoint of the store, though another was well

**How it showed.** An independent tester of the promises once saw acknowledgements stall for 19 s while one endpoint was slow, on an overloaded machine. That run was not kept.
In virtual time, with one of two endpoints 6 s late for ten minutes, about 190 of 600 calls waited for it on a node that makes one a second, and 320 of 3,000 on a node whose other calls take 250 ms.
An acknowledgement waits for several calls in a row.

| Cause | Fix |
|---|---|
| An avoided endpoint gets a trial each second, and its hedge came out of the budget. A node with few calls, or slowish ones, earns less than that. Once the budget was gone, trials were waited for, and their late answers passed for a queue in the store, which stops all hedges | The hedge of a trial is free |
| An attempt counted against its endpoint only when it ended. So one that was a little late was avoided first, and all hedges went to the one that had answered nothing | It counts as soon as it is late |
| On a slow node every endpoint is late, and then each kept its turn | Those that have lately answered within 2 s are used |

Now none of those calls waits.

**The 19 s were not reproduced.** On real processes, with the same delay for 200 s, no acknowledgement took over 1.1 s before the fix, or 0.8 s after it. On a starved core and a busy disk, seven or eight took 3 to 10 s both before and after,
mostly at the same moments in two clusters side by side, so those were the machine's. While no endpoint answers within 2 s, a slow one is still not told from the others.

**Cost.** A timer for each attempt, and at most one more request a second for each avoided endpoint. With one endpoint nothing else changes.

**Test.** `TestNoCallWaitsForASlowEndpoint`, in `internal/storage/objstore`.
