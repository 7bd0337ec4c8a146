# A test demanded a merge that came only by luck

**Found by** a run of CI, in which `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` kept every promise, and failed because no file had been merged. It had done so [before](the-suite-starves-its-heaviest-tests.md), on a starved machine.

**Cause,** by reading. A merged file may span a quarter of the retention, which is 5 s in that test. Two folds fit into that only while a compactor keeps up, and the test kills and pauses them under a load
that the race detector barely carries. A compactor that is behind folds more than 5 s at once. Merging nothing is then right.

| Option | Verdict |
|---|---|
| A longer retention, or less load | It changes a fault test's workload |
| Merge files of a longer span | Retention would be late, for a test's sake |
| Drop the demand | Nothing would show that merges meet expiry under faults |
| **Keep the heavy run with every other check, and demand the merge from a second run at 200 events/s, with the same faults and checks** | Chosen |

**Measured,** with the race detector, four at once, at a load of 60 to 210 on 32 cores: 20 of 20 runs passed, and in each one compactor alone merged 18 to 68 files.

**A wrong guess:** that the earlier failure came from the suite's crowding alone. This one had cores of its own.
