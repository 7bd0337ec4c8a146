# Cells replace the planner

**Status:** partly. Cells stand. Moves in steps and the second lease, which it gave up, came back in [moves-that-feed-themselves](moves-that-feed-themselves.md).

**The problem.** At the peak in three zones, `1a001b96` had a p99 of 1,746 ms on hosts that stole CPU. The planner started a new topic wide and narrowed over twenty minutes, so 199 brokers wrote, each
able to afford four flushes a second. A machine that had lost half its CPU kept its share. After a stall the planner took the catch-up for full writers, "learned" a capacity of 1,622 events/s, and moved every lane.
Eleven of its loops could move a lane, and several fed each other.

**The choice.** A cell is a stored range of lanes with one seat in each zone, and one seat sequences it. One key holds all cells and the bounds on their moves.

- `seating.fit` adapts them to the brokers and topics of the moment, the same on every broker. So a dead seat or a new topic waits for no decision, and the deciders only store what all have worked out.
- `decide` is a pure function, which two brokers run. A split, a merge, a shift and an evening out are one operation, `recut`.

## What was measured

One run each, so small differences say nothing. The one-machine tests are `test/fleet`'s, with 30 brokers and 240,000 events/s. Other changes of the same day are in these figures too.

| Send to consume, p99 | `1a001b96` | Cells, first version | Target |
|---|---|---|---|
| One machine, calm | 499 ms (another day) | 438 | 420 |
| One machine, slow brokers | 4,531 (another day) | 1,312 | 700 |
| The peak on 141 quiet machines | 691 | 712 | 700 |
| The same, a tenth of the brokers' machines slow | not run | 929 | 700 |

With the first three wrong guesses below corrected, and a slow broker's connections cut sooner, one machine gave **425 ms calm and 747 with slow brokers,** so both tests still fail. Those changes were not measured one by one.
Rounding the cold cells up, to nine seats for six there, gave 814 and a fifth more CPU for the whole machine, so it was dropped (branch `cells-round-up`). More seats are more for a random slow machine to hit.

At the peak, brokers took 32.7 cores for 37.6, and the cluster made 938 PUTs a second for 1,950. **On quiet hosts the first version gained no latency.** Slow seats left in one to two seconds, and each turn still cost three or four seconds with a p99 over one.

## Decisions

| Question | Options, and what we found |
|---|---|
| The cold shape | A seat for every 512 partitions, which also is the floor of merges. With a floor of two, a quiet night would leave the morning's load to two seats, and that looks like a general backlog |
| Clients without a zone | All to the sequencer: 115,000 events/s a seat, computed. By band: a cell has five, so 2:2:1. **Lane by lane in turn,** which costs the entries of zoned clients. Only that was built |
| A seat with no spare | Given whole to another seat, it doubles that one's load. So it stays vacant, its lanes are dealt out in runs of four, and a restart gets them back |
| "The quietest spare", at once | No broker has the others' reports. So the deciders store the spares' order, at most every 10 s. It ranks machines, so on one machine ids decide |
| A slow broker | Left out of the routing, as under verdicts. Dismissal, stand-ins and warnings then work unchanged, and Metadata and groups leave it too. It is a spare again after 15 s, times four at each relapse |
| One swap for a cell in 30 s | A test that slows the busiest writer every 25 s hits the same seat again, and would wait 5 s each time. **A budget:** one is earned in 30 s, three can be saved, and seats found slow together cost one |
| No split in a backlog | Taken literally, two seats under a surge, or all seats on narrow links, would never get help. So a *stall* forbids splits: the traffic has fallen by a tenth, or others take the seats' CPU. In any other backlog a round of splits must raise the traffic to earn the next |
| A restarting zone | Its first machine would keep all its seats. When over a tenth are away, stand-ins are stored only after ten quiet seconds |
| Coordinators | The lowest ids on machines without a seat, which seats in turn avoid. That is stable with nothing stored |
| Cells in backups | Left out. A restored cluster starts cold, which is its steady shape |

## Wrong guesses

- **That a slow seat of an overloaded cell should wait for the split.** In a cold start the heavy cells were just over the limit, so their slow seats stayed for up to 7 s, and the p99 reached 5.5 s. Mates have the same load, so the comparison is fair as it is. The exception is gone.
- **That three seconds of 130% are demand.** They were the catch-up after a move, and took 13 cells to 15, and to 20 with slow machines. Below 160% a load must now last ten seconds.
- **That the planner's measure of work would do.** It counted a large event's bytes twice, so the mean seat seemed to have 47,000 of a limit of 52,000. On the fleet's seats, CPU was about 0.17 cores, plus 4.5 µs an event and 9 ns a byte, fitted by eye.
  Events differ only from 520 to 900 bytes there, so equal partitions are much nearer to equal load than the ninefold difference in segments had suggested.
- **That each decider could keep its own calm after a backlog.** On a machine with a load of 200, the two set and cleared the flag in turn, twenty times in two seconds. Only present evidence now begins a backlog, and its beginning is stored.
  That run carried 159,000 of 240,000 events/s and broke no promise about data. It also split cells although no spare had CPU.
- **That the first evening out could add cells freely.** In the simulation, a cold cluster on a slow store went to 68.
- **That a stall is over when most seats have caught up.** The last cell to finish was split.

## Costs

- A busy topic is no longer kept on two machines. A producer of only one seat hears of a move from nobody else, so a slow broker now cuts its connections after 200 ms, and not 700.
- Routine moves are no longer made in steps. The first evening out moves many lanes at once.
- Without the second lease, a starved broker that misses a renewal loses its seat to a cold spare, also in a backlog.
- An idle cluster with many partitions keeps its seats.

## Where the planner's tests went

The first nine rows run 200 brokers with their reports, `vitals.Judge` and two deciders, in `decide_test.go`.

| Promise | Was | Is |
|---|---|---|
| Writers follow the load | `TestWritersFollowTheLoad`, `TestAClusterWithNoHistoryStartsWideAndNarrows` | `TestAColdClusterStartsInItsSteadyShape`, `TestASurgeOfEverythingSplitsCellsThatAreMergedOnlyADayLater` |
| A steady load moves nothing | `TestAGradualDayMovesEachLaneOnlyAFewTimes` | `TestALoadThatDriftsIsFollowedByOneCutPointInTenMinutes`, `TestABurstThatTheSeatsHaveRoomForSplitsNothing` |
| Hot lanes | `TestAHotBandIsSplit`, `TestAWriterThatOneLaneFillsRecruitsNobody` | `TestASurgeOnFewPartitionsSplitsTheirCellInSeconds`, `TestOneHotLaneGetsOneSeatInEachZoneAndNoMore` |
| Full writers get help | `TestWritersThatAreHeldBackGetHelpAndKeepIt` | `TestSeatsOnNarrowLinksGetHelpAndKeepIt` |
| A dead writer | `TestASpareTakesADeadWritersLanesAndKeepsThem` | `TestASpareTakesADeadSeatAtOnceAndKeepsIt`, `TestARollingRestartMovesEachSeatAboutOnce` |
| A sick writer | `TestOneWeakWriterIsRelieved`, `TestARecoveringWriterIsNotFirstInLineForADeadOnesLanes` | `TestSeatsLeaveSlowMachinesForQuietOnesAndNothingMovesBack`, `TestSwapsAreBounded` |
| Machines and zones | `TestWritersAreSpreadOverMachinesAndZones`, `TestSequencersAreWritersSpreadEvenlyThatStay` | `TestALostZoneNeedsNoMoveAndGetsItsSeatsBack`, `TestEachCellHasOneSequencerAndMostBandsOneCell` |
| Overload moves nothing | `TestNoLaneMovesForBalanceUntilAnOverloadIsOver` | `TestNothingMovesInABacklogAndNothingIsLearnedFromIt` |
| All can write | `TestAllBrokersCanWriteWithTopicsTogether` | `TestWithFewerBrokersThanSeatsAllShareTheLoad` |
| Real routers agree | `TestABrokerWithAHotLaneShedsItsOthers` | `TestRoutersAgreeOnASplitThatIsMadeOnce` |
| Any stored value | `FuzzAnyPlanGivesEachLaneALiveBroker` | `FuzzAnyCellsGiveEachLaneALiveBroker` |
| Given up on purpose | Two machines for a busy topic, learned capacity, partial shares. Steps and the second lease [came back](moves-that-feed-themselves.md) | |
