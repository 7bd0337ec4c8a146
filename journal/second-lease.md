# A starved broker stays listed while the whole cluster lacks processors

**Status:** partly. The lease stands. With [cells](cells.md), the stored backlog replaced the count of starved brokers.

**The bug that led to it.** A cluster that ran out of processors kept itself overloaded.

With [cells](cells.md), the stored backlog has replaced the count of starved keys. The second lease is in `route/staying.go`.

**Found by** [the test of the whole fleet](fleet-on-one-machine.md). A tenth of it shows the same: `TestOverloadKeepsItsGoodput` with `-brokers 20`, on four cores. After the surge, less got through with every minute.

**Cause.** Each remedy for one slow broker made work for all.

- A third of the brokers were avoided at any time. Their lanes made the next ones slow.
- Leases of 2 s ran out. A broker that has been away closes all its connections: 10 to 15 a second.
- Each band changed its sequencer every 12 to 30 s, and the planner moved lanes by reports that only showed who had got a processor.
- Tables lagged, so union reads folded ever longer tails: up to a sixth of the brokers' time.
- A broker whose consumers had fallen behind began up to 512 plans. They timed out after 15 s and were begun again, and its commits took 2 to 6 s.

**Fix.** No broker can tell its own sickness from everybody's overload, so each announces when it waits for processors.
While over 40% do, and at least eight, a starved broker is not judged, keeps a second lease of 10 s, makes 24 plans at once, and folds no large tail that is older than 30 s. Lanes move only to recruit spares.

Thousands of events acknowledged a second, in half minutes. The surge doubles the rate, mostly in the second and third. Each row is one run, on a machine with a load of 70 to 150, so only large differences count.

| Offered | Build | | | | | | |
|---|---|---|---|---|---|---|---|
| 25 | Before | 22 | 33 | 24 | 24 | 16 | 21 |
| 25 | No verdicts, long leases and no large tails, all the time | 25 | 36 | 43 | 36 | 23 | 23 |
| 25 | Verdicts, leases and moves as chosen | 18 | 24 | 42 | 30 | 16 | 22 |
| 25 | That, the rule for tails, and backpressure from 0.5 s when starved | 24 | 26 | 35 | 33 | 17 | 19 |
| 18 | Before | 16 | 13 | 21 | 16 | 8 | 5 |
| 18 | All but the bound on plans | 18 | 21 | 32 | 26 | 19 | 18 |
| 18 | All, and 24 loads at once | 17 | 21 | 31 | 30 | 17 | 16 |

In the last row, failed reads fell from 90 to none, and no broker was away.

**What was dropped.** Earlier backpressure showed no gain: a starved broker's delay is not its own queue. The bound on loads could keep consumers from catching up, by arithmetic.
Holding tails back only at brokers with backpressure sent the parts to the others. One lease whose length changes would have to write the announcement again, which counts as an absence.

**Cost.** In such an overload, and for 30 s after, a silent broker stays listed for 10 s, and a starved one that is also sick keeps its work. Union reads of lagging tables time out. Each starved broker renews two more leases every 3 s.

**Still open.** No run was on time again when it ended. These cores hardly carried the lower rate before the surge either, and the busiest brokers kept their backlog. A last run, at 8,000 and with a load of 170, was late from its start, and so says nothing either. Compactors are still avoided in turn.

With `-brokers 100` on 32 nearly quiet cores, `TestOverloadKeepsItsGoodput` and `TestStalledNodesSetOffNoStorm` each passed their one run. That shows that the rule does no harm there, and not that it helps:
the fleet carried 249,106 of the surge's 250,000 events/s, with a p99 of 617 ms over the run, so it was never overloaded.

**Tests.** `TestALateRenewalTakesABrokerOutUnlessManyAreStarved`, `TestNothingMovesInABacklogAndNothingIsLearnedFromIt`, `TestAnOverwhelmedSeatKeepsItsWorkAndASickOneBesideItDoesNot`,
`TestOnlyALargeTailWaitsForAnOverloadToEnd` and `TestAnOverloadedBrokerMakesFewPlansAtOnceAndGoesOnToTheNext`.

**What the fix broke.** Both new keys first held a plain announcement. Independent testing saw earlier builds of level 5 list a starved broker twice, which stopped Java producers. They now have a tag of their own, which those builds ignore.
