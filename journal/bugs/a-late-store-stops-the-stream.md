# A store that was 3 s late stopped the stream

**Found** by independent testing at the system's limits. With every request 3 s late, three brokers in three zones acknowledged 11 of 900 events a second, on a tenth of a core.

**Cause.** A PUT takes one trip to the store, or more if it waits for a link or for the lease. The sequencer waited 3 s at most for another writer, so each upload of two trips caused a cut.
The claims behind it then needed a second PUT, which passed the writer's fixed 8 s. Writers gave up, which cut again. The lease made it worse: a PUT that its last check
no longer covered waited for the check under way, and then for one of its own, so it took three trips.

**Fix.**

- A node's timeouts follow the quicker of its last two PUTs that were answered (`Cluster.StoreTimeout`), times the trips that the work can take, up to 24 s. A write has six, so nothing changes below 1.3 s.
  That holds for a write, the intake's wait, late claims, and a sequencer's reads of the bucket. A write asks again when its time is up, so those under way as the delay begins are kept too.
  A store that hangs answers nothing, and earns nothing.
- Requests that are held for a place among the uploads wait as much longer only while one segment could take them all. More is a backlog, and is refused after 4 s as before.
- A writer whose own last two uploads took over 1.5 s is kept waiting for three times that before another is cut. Dead and paused sequencers are found by pings, as before.
- A PUT that waits for its own lease check also accepts the one under way, if that covers it by the usual rule.

**What did not work.** Longer timeouts alone, with a cut's patience from the usual upload, gave 754 events a second at 3 s, and none at 4 s. That average needs a dozen uploads to follow, and a writer makes one in three seconds.
With a deadline that was fixed at each flush, 4 s still stopped the stream for half a minute as it began: the first uploads timed out, and their cuts put every writer on probation.
To hold all requests for longer made a store that is really too slow answer after 16 s in place of 9.

**Not chosen.** To widen the window of uploads too: its own queue looks like a late store, and would then grow without bound. To link ahead, as with log buckets: two generations are less than the delay.

**Result,** on two shared cores, by the brokers' counters. Of 900 events a second, 896 were written at 3 s, and 887 to 908 in three runs at 4 s, with no cut and no timeout.
The median event took 8 to 13 s at 3 s. At 4 s it took 10 to 19, and in one run 33 for a while. Tables fall behind.

**Cost.** If a store turns from late to hanging, producers hear of it after up to 24 s, where it was 8. On a late store a paused writer holds up its mates for up to 12 s, where it was 3.
Beyond 5 s no lease check covers a PUT, and each takes up to three trips for that alone; this was not run.

**Still open,** from independent testing of the fix. A broker's restart on such a store stopped all zones for over 30 s in 3 of 8 runs; a new process knows no delay, which may be the cause.
The timeouts of groups and transactions are still fixed, so at 5 s no transaction with offsets ends.

**Tests:** `TestTheStreamGoesOnInThreeZonesWhileEveryRequestToTheStoreIsLate`, `TestTheLeaseCostsAPutOneTripAtMostOnALateStore`, `TestTimeoutsGrowOnlyWhileTheStoreKeepsAnsweringLate`.
