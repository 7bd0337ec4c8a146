# Checks that no longer fit the code

**Status:** stands.

**The problem.** Six bugs were first shown by scripts that ran against `0abc5be`. Their fixes changed what those scripts rely on, so a script now
fails for the wrong reason, does not finish, or passes without setting its scene. The check from outside also leaves out four [promises](../docs/reference/promises.md).

**The choice.** Each is now a test in [test/long](../test/long), on real processes, at its first size and with its first verdict. The tests beside the fixes
were not enough: they are smaller, or run in one process, where memory cannot be held to `--memory-mib`. These take minutes or gigabytes, so `make test-long` runs them and CI does not.

## The bugs

The figures are of single runs on four shared cores. To run the tests on `0abc5be`, `ack.after.transcript`, which it lacks, was left out.

| Bug | Why its script no longer fits | Test, and how it differs | `0abc5be` | `ea5e78b` |
|---|---|---|---|---|
| [T5](bugs/t5-delete-records-starves-commits.md) | It takes the lag from the count of rows, and deleted rows now leave the table | `TestATableKeepsItsLagWhileSixteenConsumersDeleteRecords` takes it from offsets, with rows that stay and rows that leave. It also lets no DeleteRecords fail | Fails: 50 s and 19 s | 5.2 s |
| [T6](bugs/t6-live-never-finishes.md) | It sends 32,000 events one by one, and each now waits for the transcript | `TestLiveAnswersOnATailOf32000Segments` turns that wait off, which readers cannot notice. It also counts the segments, and restarts the brokers before the first load | Fails: five 503s | The second load has all |
| [G6](bugs/g6-deep-backlog.md) | The same wait makes filling the backlog take over 20 minutes | `TestAConsumerJustBehindTheEndOfAFullBacklogIsServedInTime` turns it off, and goes on until the broker refuses. It also checks each offset | Fails: 17.3 s | 3.3 s, of 8 allowed |
| [W6](bugs/x2-dead-lanes.md) | Each of its 8,000 deletions waits for the transcript | `TestNodesKeepToTheirMemoryAfter8000WideTopicsHaveComeAndGone` has sixteen clients and a store without latency, and raises `--max-partitions` for them. It also measures before the restart | Not run | 109 MiB of 2,816 |
| [T8](bugs/t8-millions-of-headers.md) | Every one of its events is refused, so nothing is folded | `TestACompactorKeepsToItsMemoryWhileItFolds900MillionHeaders` has `0abc5be` store them. It also sends as many headers in events that are taken, and wants all to be folded | Fails: 1,490 MiB | 1,002 and 967 MiB of 1,024 |
| [C7](bugs/c7-backup-exceeds-memory.md) | The limits refuse most of its groups, and a broker has taken the backup before the compactor starts | `TestACompactorKeepsToItsMemoryWhileItBacksUp880MBOfGroups` raises the limit, and waits for the compactor's own backup | Not run | **Fails: 3,112 MiB of 2,816** |

At `bff7437`, on twenty cores, the backup's test passes with 367 MiB. But the headers in events that are taken cost **1,082 MiB of 1,024** there, so that test fails. The others pass.

**Is the slowness of T6, G6 and W6 a bug?** It breaks no promise, and is the [cost of waiting for the transcript](bugs/a5-lost-catalog-loses-events.md). But it is larger on a fast store than on a slow one.
A node writes at most ten images a second, so a client that waits for each answer gets about nine produces a second even from a store without latency.
On the `standard` store it deletes about three topics a second, where `0abc5be` deleted 120.

## The promises

| Promise | Why the check from outside leaves it out | Test |
|---|---|---|
| 49, a full catalog | The limits refuse the client that would fill it | `TestACatalogThatFillsUnderLoadLosesNothingAndRecovers` writes into the catalog directly, under producers. It restarts members, brokers and the compactor while the catalog fills and while it is full, reads, deletes, and holds stream and table to every acknowledgement |
| 51, a wrong clock | It cannot set one | `TestEveryPromiseHoldsWhileClocksAreWrongAndNodesFail`, with a retention that is shorter than the clocks' error, and cut-offs. `TestOneClockADayAheadOrBehindExpiresNothingEarly` also has the store's clock |
| 60, the console's SQL | It runs without `tarn-sql` | `TestSQLStaysInItsBoxUnderLoadWhileNodesFail` sends one attack of each kind while every role is restarted. [test/console](../test/console) has the full list, on a quiet cluster |
| 52, the full scale | It needs a fleet | **None on one machine.** `bench/fleet` last ran on [earlier code](runs-fleet.md) |
