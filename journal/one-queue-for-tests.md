# One queue for all tests

**Status:** partly. The queue stands. In CI each test now has CPUs of its own ([cpus-of-their-own](cpus-of-their-own.md)).

**The problem.** CI took 32 to 35 minutes on 32 cores, and mostly waited. It ran five stages in a row, each as long as its slowest test, and the tools were installed only after the first.
A cluster of eight brokers took the same one slot as a single broker. Nobody knew what any test cost.

**The floor.** With every test in a process of its own, all passes together took about 21,400 core-seconds, and the builds about 2,500 more. That is 12.5 minutes of 32 cores.
Half of it is the 280 tests on real processes with the race detector. It was measured beside other work, which inflates it.

| Option | Result |
|---|---|
| Start the five stages at once | Not built: each `go test` would fill the machine by itself, and tests with deadlines fail on a starved one |
| `go test -c -o DIR ./...` | Refuses two packages of one name. `go test -exec` hands over each binary in its place |
| **One queue, longest first, admitting by each test's recorded cores** | Chosen (`test/suite`). Tests with deadlines get 65% of the cores, and those that only compute fill the rest at the lowest priority |
| Pin each cluster to cores | Not built: a cluster averages half a core and bursts to several |
| A process for every test | Only to record costs. A binary with the race detector takes a second to exit, so short unit tests share a process |
| Clusters' folders in memory | Chosen where there is room. No test cuts the power, so a sync to disk showed nothing. Its gain was not measured by itself |
| Eight threads for a process, not 32 | Chosen, after a quarter of the machine's time was seen in the kernel. Not measured by itself |

| Run | Took |
|---|---|
| Before | 32 to 35 minutes |
| The queue, recording costs with a process for each test, beside other work at a load of 200 to 330 | 27 minutes |
| A fresh clone with its tools, 75% of the cores for tests with deadlines | 16 minutes, and 24,700 core-seconds. Four failed |
| The same with 65%, and the corrected costs | 17.6 minutes, and 25,200 core-seconds. All passed |

Three of those four were faults of tests. In the other, compactors with the race detector lagged by 70 s and never merged. It had started in the first burst, and the cause is probably a lack of CPU, which is not confirmed. If it recurs, look at how merges are scheduled behind folds, and do not lower the share again.
The costs that were recorded beside other work were 11% too low, since a test that waits for a core uses less of one. Each is now the higher of the two measures, and the share is 65%.
That puts 15 minutes out of reach: 18,900 core-seconds on 20.8 cores are 15 minutes, after the tools and builds. Reaching it takes cheaper tests with the race detector, not a fuller machine.

## Checks that could not fail

| Gap | Now |
|---|---|
| Seven tests passed whatever their verdict | Each has a certain one, and `knownbug.MayShow` is gone |
| A test skipped itself on a busy machine | It waits for its spare |
| CI checked only that the planted bugs still applied | It runs each, from a seed that has caught it. Three more are in the transcript, the restore and the repair |
| Bystanders' lag was only logged | Tables keep their lag in virtual time beside costly tables, and beside topics that come and go |
| A restore could forget a kind of key | `Commit` refuses a key that is not declared. That found the fingerprints' secret at once |
| A small machine left most of CI out, and said so in one line | It says so before and after, with the list |

**Wrong guesses.** That `nice` would protect a run from other work on the machine: Linux shares the CPU between sessions first. And that a port which has just been checked is free:
a child that another goroutine is starting holds a copy of the check's socket for a moment.
