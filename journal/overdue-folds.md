# An idle compactor takes an overdue fold

**Status:** partly. Taking an overdue fold stands. [early-commits](early-commits.md) replaced the wait for a late band, and [short-of-processors](short-of-processors.md) changed who takes under overload.

## The problem

At the peak on separate machines tables lagged by 20.5 s, where 15 is promised and 10 the aim. A compactor was [judged like a broker](slow-compactors.md), by probes and gauges.
A verdict took all its bands and gave them back in steps, and each move fell in the middle of a round. A table is as late as its latest band.

## The rule

A compactor reports its own overdue bands, and writes only when that changes. One that has time to spare takes them, by a compare-and-swap of [the plan](adjacent-bands.md).

| Question | Answer | Instead of |
|---|---|---|
| Who notices? | The owner. One that is dead or paused loses its lease, and one that cannot hear can still write | Others measuring lag, which a damaged segment, an open transaction or a long `table.lag.ms` would all look like |
| Who takes? | The least loaded first, 200 ms apart. It must not be behind or have been late in the last 10 s, and must get an answer from catalog and store within a second | A leader, which may be the slow one. Having no work shows nothing when the store is slow for all |
| What does the slow one keep? | A share in proportion to what was left to it. It asks for more after 15 s, four times as late after each relapse | All or nothing |
| What bounds it? | A third of the compactors, and two takes of a band in two minutes | |

**Under overload** nobody is idle, so nothing moves. A band whose last two rounds were late stays reported as overdue, so reports stop. In virtual time, 120 compactors on a store that was slow for all
moved no band in a minute, and made 189 reports and 359 probes.

Merges rest seven times as long as they work while folds leave few cores idle. Its gain was not measured by itself.

## What the simulation showed

One compactor after another got a store of 2 to 3 s a call, with 8 compactors and a table of 12 bands. Worst lag, with 6.25 s when all is well:

| | s |
|---|---|
| The rule alone | 14.25 to 16.25 |
| A new committer reads its bands' pages side by side; the old one does not swap once it has lost the table; a commit is overdue after 2 s | 9.25 to 9.5 |

We had expected the fold to be the slow part. It was the commit. A new committer read two pages for each band, one after another, so it was overdue in its turn. Those three changes were not measured one by one.

**A file that just misses a commit waits 3 s more.** So a commit waits for a band that is known to be late, while the events that it has are young enough. With rounds of 1.7 s, 24 runs each:
8.25 to 10.5 s without that, and 7.5 to 9 with. In the test above that gave 10.5 s once in 76 runs, since a new committer began to read only after its wait.
Letting a new committer wait a second less was the wrong cure: the late file then missed its commit by 0.2 s, and 11 runs of 80 reached 10 s. Now it reads first, and then waits.
Waiting for *any* late band was wrong too. One that is 6 s behind loses nothing by the next commit, and a wait that ran out just before its file came gave 11 s. So only a band that is further behind is waited for.
Committing early was the other way, and would have ended "at most once in 3 s". Beginning all rounds just after a commit would save about 1.5 s, but makes all bands of a table burst at once. Both were only argued.

## What the peak showed

The first version called a fold overdue after 3 s. On 141 separate machines (`528a9f85`; one run each, with `1a001b96` on the same ones):

| Table lag | `1a001b96` | This |
|---|---|---|
| Quiet hosts | 20.0 s | 8 usually, **14.3** at worst |
| One machine of compactors stalls a third of the time, and a tenth of the brokers' | 26.1 | **16.1** |

Each second of the usual lag, as means on the quiet hosts:

| Wait for the round | Entries | GET | Encode and check | PUT | Read back | Propose | Wait for the commit | Commit |
|---|---|---|---|---|---|---|---|---|
| 2.6 | 0.09 | 0.41, of which 0.1 for neighbours | 0.69 | 0.3 | 0.24 | 0.01 | up to 3 | 0.26 |

The two waits are choices, which buy fewer files and snapshots. The three trips to the store have a floor of about 0.5 s.

**Every peak was made by the rule itself.** A round took 2 s and one in a hundred over 3, though none of 1,254 over 4. So 36 bands were taken from healthy compactors. The old round then won, and the taker's was wasted.
The taker also began with the small batches that are meant for a starved machine, one after another, and was overdue in turn. And each take restarted the wait for a new deal, so none was made. Now:

- A round is *late* after 3 s, which only holds its commit. It is *overdue* at twice its band's usual time, or after two late ones.
- A taker stops as soon as the old owner's file is in, and begins again from there.
- It begins with whole batches.
- Takes do not put a deal off, and the first weights come after 10 s.
- A file weighs 1 MiB. The bands of small tables were the slowest to encode (up to 1.4 s, against 0.7) and weighed no more than others. The figure is a guess from [fold-pace](fold-pace.md#two-thousand-tables).

The simulation had missed all that, because its rounds took half a second and never varied.

## The aim is not met

Those changes had one run at the peak, on far worse hosts: two machines of compactors lost 35 and 38% of their CPU, and several of the store a third to a half. Tables lagged by up to **48 s**, and by 66 s with `1a001b96` on the same machines.
Stale proposals were 0.3 a second, against 15. We have no run of them on quiet hosts.

A usual round took about 2.4 s there, so two late ones in a row were common on healthy machines too. In the middle of the run 12 of the 40 compactors had a lowered share, where the limit is 13, and one on the worst machine
still had its band, which waited 8 s for each round. Some others had six or seven. So the ration was probably spent on the unlucky, and not on the slowest. That is read from two scrapes, and not reproduced.
The next thing to try is to report how late a band is, and to let the latest be taken even at the limit.

A compactor also got work back after one lucky probe, in 2 runs of 20 with a slow catalog. It now needs five in a row.

## Tests that changed

| Promise | Was | Is |
|---|---|---|
| Others take a slow compactor's work, and no table is late | Two tests looked for a verdict and its signal | The same faults, times and limit. They look for the plan, and the share |
| Nothing moves when all are slow | No verdict | No share has fallen, and the plan is the same |
| Heavy work, a backlog or one unlucky batch is not slowness | `TestCPUWaitIgnoresHeavyWorkABacklogAndOneUnluckyBatch`, of a gauge that is gone | `TestOneUnluckyRoundMakesNoStaleProposalAndNoTableLate`, `TestABandThatIsSlowEverywhereDoesNotGoRound`. Heavy work can now lose a band to a compactor with more time |
| Work comes back, ever more slowly | The judge's tests | `TestACompactorThatStaysSlowGetsNoWorkUntilItRecovers`, `TestACompactorThatIsSlowOnlyAtFoldingGetsWorkEverMoreSeldom` |
