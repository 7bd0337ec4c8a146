# A seat's lasting delay is set against its peers' peaks

**Status:** stands. A wait for CPU must now also [have lasted three seconds](bugs/a-burst-of-late-timers-costs-a-seat.md).

**Problem.** At the peak one machine in 40 always loses half its CPU, and it kept its share of the events. The probe rounds of
[bounded-health-checks](bounded-health-checks.md) judged one of its five brokers slow. Under overload they did harm: they compared busy writers with idle spares, and cells
acknowledged 5,700 and 6,000 events/s with them, against 12,700 and 10,300 without. A seat must leave a slow machine within 5 s.

| Option | Result |
|---|---|
| Probe rounds | As above. 2,300 lines, with a rule for each way in which they had gone wrong. Vitals are 1,100 |
| Mates time each other from offer to stored, and must have been quick for 15 s (the prototype of cells) | Fired once a run, with four machines or more robbed of a quarter of their CPU. It began its clock after encoding, where a robbed seat lost 295 ms. Took 5 to 7 s when it did fire |
| Arrival to answer, as one figure | Argued. It includes the mates' claims, so it blames a slow sequencer's victims. It also includes the flush interval, which differs between seats by more than a mild fault adds |
| The kernel's arrival time of each request (`SO_TIMESTAMP`) | Argued. Sockets are left unread on purpose until the next flush, and under backpressure, so a victim would look slow |
| **Each broker times its own stages, and a pure function compares seats** | Below |

## The design

A `Meter` takes a reading of each signal four times a second. `cpu` is the encoding, plus three times the wait of something that arrives at a random moment.
That wait comes from the lateness of timers 25 ms apart: the sum of their squares, halved, over the span. It is an estimate of the time in the socket, not a measurement of each request.
It does not see a backlog in sockets of a process that runs but is too slow; the encoding's time does.

Each signal is reported twice. The *lasting* delay is what three of the last eight readings reached, or for calls four of five. The *peak* is the second highest of 5 to 8 s.
A seat is slow if its lasting delay is well over the peak that a third of its peers stay within. What slows everybody shows in peaks first, and stays there longer.
That one rule replaces the old excuses for outages, restless clusters and judges that have just begun, and lets `Judge` have no memory.

Peers are seats with at least half the load, or 95% if the seat is full. A seat with no peer needs a *witness*: a deciding broker, which makes three small PUTs and reports. That is all that is left of probes.

Readings stand still while the process does, so one pause is one reading. A seat reports each second and at each large change. A spare reports when its grade of noise changes, and holds a grade for 15 s.
In virtual time, 39 seats and 201 spares write 39 reports a second when calm, 42 to 55 under faults that hit them all, and 2 in the first minute of idleness.

## Runs

18 brokers in three zones at 150,000 events/s, on 18 cores whose host took 1 to 20% of them. Six runs, each with these faults on the busiest seat for 9 s. The p99 of a calm second was about 400 ms.

| Fault | Seat lost after | Worst second's p99 |
|---|---|---|
| One core, and stopped half the time for 20 to 250 ms | 1.1 to 1.9 s | 709 to 1,063 ms, and once 2,559 |
| Stopped like that for 40% of the time | 1.1 to 1.3 s | 645 to 861, and once 2,097 |
| One core, shared with six busy loops | 0.7 to 2.4 s | 672 to 1,288 |
| Stopped for 20 ms of every 50 | Never: that adds too little | Usually 400 to 650, and 961 at most |

One other seat was moved in all six, at 231 ms against 55, while the host was stalling the whole machine. That run also had both "once" figures, and missed the promised second.

At the peak on 141 machines, with a tenth of the brokers' machines stalling, slow seats left in 1 to 2 s, and of 38 moves perhaps two were needless.
There a quiet spare took 0.022 cores. The meter's own code was 1.5% of that, and the scheduler 30%. So an idle broker's timers went from 14 a second to about 4. What that saves was not measured.

`tarn chaos --drill`, at 22,500 events/s on four cores, two runs each. Every slow broker was found, and no other. The time is until the last second with over 1% of events late.

| Drill | On time after |
|---|---|
| `slow-network` | 3 s; 3 |
| `capped` | 5; 3 |
| `stutter` | 0; 3 |
| `slow-to-store` | **9**, while the host stalled; 0 |
| `slow-to-catalog` | **16**, likewise; 4 |
| `lossy` | 5; **14** |

A cause of the long ones, found by reading and then shown in virtual time: a broker with a bad link finds its sequencer silent, takes the band, and keeps it from that broker for 10 s or more, seat or no seat.
Now one that is left out hands over at once (`TestABrokerThatIsLeftOutReturnsABandThatItHasTaken`). The drills were not run again after that, so it may not be the only cause.

## Wrong guesses

All but the last two were found by real Meters in virtual time.

| Guess | What happened | Now |
|---|---|---|
| Any fresh report will do as a witness | A spare that made no call during an outage of the catalog never learned of it, and convicted every seat | A witness must have been asked. Only other seats show silence, so a lone seat is left to its lease |
| A call that hangs counts as a delay | The report that said so arrived after the outage | For the catalog it raises only the peak |
| A reading is the median of the calls that ended | Calls that an outage had held up ended over several seconds. And one long call beside a quick one vanished | The store's is the fastest call. Hanging is noted apart |
| A witness's timeout need not match a seat's | 10 s of waiting was slow beside a probe that gave up at 2 s | Both count 2 s at most |
| A load's average may lag by 1.5 s | A seat whose load tripled was found slow before its load showed | 0.5 s |
| Work is timed when it ends | The slowest seats looked quick until their first segment was done, and convicted the others | Unfinished work counts |
| Round trips to the sequencer show the network | They hold the stalls of both ends | They count only if neither end stalls |
| Uneven overload is a fair reason to move | At a load average of 200, seats were found slow at 1,231 ms against 208, and 297 against 113. Each move made things worse | The ratio is 3, not 2, and nobody is slow while two thirds of the others peak over 150 ms |
| A paused broker can judge | Argued: it would hear of some seats before others | A report counts against a silent seat only once it is 100 ms old |

## What is weaker than before

- While the store has an outage every few seconds, only a seat whose uploads are all far slower than its peers' is found.
- A spare with a bad path to the store is found only once it has a seat, unless a seat on its machine was found first.
- A broker is believed about itself. The old pings found one that hid its delay.
- A seat and its only mate, with a slow link between them and nothing else wrong, convict nobody.

## The old tests, and what holds their promises

| In `state/health` | Now, in `state/vitals` unless said |
|---|---|
| `AQuarterOf200IsAvoidedInTime`, `AQuarterOfTheMachinesIsAvoidedAndNobodyElse`, `ASlowWriterIsAvoidedWhileAnotherIsWell` | `SlowSeatsAreFoundInTimeAndTheirMatesAreNot`, with the same 4 s and 10 writers of 40; `FaultsThatOnlyPeersShowAreFoundInTime`; `ALoneSeatIsComparedWithAWitness` |
| `NobodyIsAvoidedInAHealthyHour`, `NothingMovesInAHealthyHour`, `StallsOfSingleNodesSetFewOthersProbing` | `NobodyIsFoundInAHealthyHour`, which allows no probe; `OnePauseIsNoFinding` |
| `WhenAllAreSlow…`, `NothingMovesWhenAllAreSlow`, `DelaysThatComeAndGoEverywhere…`, `AnOverloadedClustersHotSpot…`, `AnOverwhelmedNode…` | `WhatSlowsEverybodyIsNoFinding`, `SeatsThatAreAllOverloadedHaveABacklog`, `NobodyIsFoundAmongSeatsThatAreUnevenlyStarved` |
| `NobodyIsAvoidedWhenTheStoreReturns`, and those of `outage_test.go` | `NobodyIsFoundWhenTheStoreOrTheCatalogReturns` |
| `ANodeThatStaysSlowAfterAnOutage…`, `ANodeThatHasGotUsedToASlowStore…` | `ASeatThatStaysSlowAfterAnOutageIsFound`, in the same 10 s; `ASeatThatStaysSlowAfterTheOthersRecoverIsFound` |
| `WorkThatMakesAnyBrokerSlowIsNotPassedRound`, `AFullWriterIsAvoidedOnlyIfItGetsMuchLessDone` | `ASeatThatIsSlowForItsOwnLoadIsNotFound`, `AFullSeatThatGetsMuchLessDoneIsFound` |
| `AStoreNodeThatHangsGetsNoWriterAvoided` | `ObjectsThatHangAreNoFinding` |
| `HealthChecksOf240OverloadedNodes…` | `ReportsOf240BrokersCostLittle` |
| `AnIdleBrokerGoesWithItsMachine` | `SparesAreRankedByTheirMachinesToo`, `StalledSparesComeLastByTheTimeThatASeatIsFound` |
| `ANodeIsStarvedByLastingStallsAndNotByOnePause` | `ABrokerIsStarvedByLastingStallsAndNotByOnePause` |
| `AtMostAThirdIsAvoided…`, `AFlappingBrokerCausesFewMoves`, `ARecoveredBrokerReturnsGradually`, `ARecoveredMachineReturns`, `ASuccessorIsGivenTimeToCatchUp` | In `stream/route`, `WithoutASpareASlowBrokerIsLeftOutForLongerEachTimeAndAThirdAtMost` and `SwapsAreBounded`. In `test/slowparts`, `AStallingSeatLosesItsWorkUntilItRecovers`. A broker returns as a spare, so there are no steps |
| `LiarsAmong200`, `LiarsAreOutvoted` | `ASequencerThatHidesItsDelayIsOutvoted…`. A mate that hides is a known issue (`AMateThatHidesItsDelayIsFound`) |
| `ASlowNodeIsAvoidedThoughOutagesKeepComing` | `ASlowSeatIsFoundThoughOutagesKeepComing`, with the same times. See [moves that feed themselves](moves-that-feed-themselves.md) |

## A short wait for CPU at light load

A healthy cluster of three, with logins and the race detector, swapped a seat for 52 ms against 4 at under 1,500 events/s. A burst of its own work is the likely cause; that was not traced.
Below 1 MB/s, a wait for CPU now counts only from 100 ms. So a seat that is slow by less keeps its place until it has traffic.
