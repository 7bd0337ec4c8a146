# Each test has CPUs of its own

**Status:** stands.

**The problem.** CI refused four of eight submissions. The queue admitted a test by its average cores, and it could then burst on any of them,
beside builds and installers that the queue did not count. So a test's verdict depended on its neighbours.

**How we knew.** Tests that failed in a full run passed by themselves. In one crowded run, with a load of over 500 on 24 cores, the faults on moto did not recover
within 90 s and Spark missed its own heartbeats. The same moto test passed in 80 s once it had eight cores.

## Options

Times are computed, by playing the queue over `costs.tsv` on 32 cores. The builds come on top.

| Way | Minutes | Verdict |
|---|---|---|
| Shared cores, by average load | 23 to 28, measured | Kept as `make test-crowded` |
| Retry a test that fails | | It would hide real races |
| Twice the recorded cores, and at least four for a cluster with the race detector | 43 | The safest, with little room to grow within an hour |
| **The same, with at least three** | 39 | Chosen |
| The same, with at least two | 34 | Not tried: such a cluster has five or more slow processes |
| 1.6 times the cores | 37 | It saves little |

The builds and tools end before any test starts. Work that only computes has no phase of its own: pinned too, it can disturb nobody, and it fills the last gaps.
A barrier would leave most cores idle behind its longest test.

The widest jobs start first. Whatever ends then frees enough for the next in line, so narrow ones can fill gaps without starving it.
Longest first, as the crowded queue does, would have to keep cores idle for a wide job.

## Why the crowded run stays

It finds real bugs. The run above showed three ways in which [a rewind of KafkaJS's](staleness-is-one-value.md) ended half done, in a test that had passed twenty times on calmer cores.
It also runs its short tests last, so after a large merge it is slow to show plain breakage. One pass of every test without the race detector did that in eleven minutes.

## The quick tier

It had grown to 23 minutes on two cores. Nearly every test of over five core-seconds now has `tier.Slow`, so CI runs it only with the race detector.
One run of faults under load, and the short simulation, stay. A test holds the sum of the tier's recorded costs, so it notices growth only when they are recorded again.

## Not done

The other passes' costs are still those of shared cores, those of the newest tests are estimates, and a cluster test without a line is not refused. Costs leave out children that a test kills, such as Spark.

## What was measured

The first pinned run took 39 minutes with its builds and tools, and 5,798 tests passed. Tests ran about a fifth faster than their recorded costs.

The quick tier's 15 minutes are not shown. On two cores of a busy machine, with an empty cache, the build took 5 min 13 s. The run was ended after 12.5 minutes, when 110 of about 241 processes had passed, the longest first.
The sum that the test holds counts CPU only, and two cores run just six clusters at once, so waiting may be the limit.

Later, on two cores beside a full run and with an empty build cache, `make test` passed in 14 min 30 s, of which the build took 6 min 11 s. That is one run, with little to spare.
