# A reading of cells, vitals and the compactors' plan

**Status:** a record of a reading.

A language model made this check. It wrote none of the change. **Every item was read, not run.** Lines are those of `f95920c4`.
It found no path that loses an acknowledged event, or shows one before its commit. Item 2 may double one.

## Worst first

1. **A test was dropped with no reason given** (read, not run). `0050ee9f`, a change to ingest, deletes `TestDeletingGoesOnInAFullCatalogThatHasRestarted` (`test/bystander/hoarding_test.go:137`) and its two lines in `test/suite/costs.tsv`.
   Nothing takes its place. It also takes admissions out of `docs/reference/limits/lost-newest-segment-with-the-catalog.md:7` and `wrong-late-produce-lands-in-a-newer-topic.md:6`, and out of `limits.md`. It looks like a commit from a stale tree. Put all of it back.
2. **No test that I found has a producer without idempotence cross a swap** (read, not run), though promise 108 covers it. `test/slowparts/seat_test.go:48` uses the default feed. Splits (`test/sim/surge_test.go:114`), drains and stops are covered.
   A slow broker leaves Metadata at once, with replies owed, and `awaitDismissals` does not wait for it. That is old, but swaps are now meant to be routine.
   New: connections are cut 100 ms after the dismissal, not 400 (`internal/api/kafka/conn_dismiss.go:28`), on a broker known to stall for longer. One is spared only once `produce_order.go:85` has marked it.
   So a connection's first Produce, read but not yet marked, can be stored, lose its reply and be sent again. The notice is also 100 ms (`internal/node/broker/health.go:82`), where `leaveTime` gives other brokers 300 to stop sending clients back.
3. **Promise 110, "at most a third are ever avoided", no longer holds when healthy brokers die** (read, not run). The cap is checked only at a swap (`internal/stream/route/decide_slow.go:40`), and `left_out.go:53` takes the slow back only if nobody else is left.
   With 2 of 6 left out and 3 dead, one broker carries everything, for up to 30 minutes, or for as long as they are noisy (`decide_slow.go:104`).
   The deleted `TestAtMostAThirdIsAvoidedAndTheSlowestFirst` tested just this. Its named successor (`decide_test.go:283`) kills nobody, and does not check that the slowest goes first.
4. **Promise 109 grew while its tests shrank** (read, not run). `docs/reference/promises.md:181` now says that a writer loses its seat within 5 s. It does not in a backlog, with the budget spent, or with only noisy spares (`decide_slow.go:32`, `47`, `65`).
   "No work until it recovers" fails too: a broker with a slow path to the store is a spare again after 15 s, untested (`decide_slow.go:104`). `seat_test.go:69` sets no bound of 5 s.
   Nothing holds `TestASlowNodeIsAvoidedThoughOutagesKeepComing`, or the broker that hides its delay in `TestLiarsAreOutvoted` and `TestLiarsAmong200`. [Vitals](vitals.md) admits those. They need a fix, or a known issue with its test.
5. **Three defences against overload went, with their tests** (read, not run).
   - The second lease (`TestALateRenewalTakesABrokerOutUnlessManyAreStarved`). A starved broker that misses a renewal of 2 s now loses its seat to a cold spare, even in a backlog (`internal/stream/route/announcement.go:32`). That was part of the cure for [the collapse](second-lease.md), whose page still names the deleted tests. The changelog is silent.
   - Spacing of flushes. With 100 ms in the catalog's queues, the old test wanted 13 flushes in 10 s, and 7 in an overload. `internal/stream/ingest/open_test.go:30` wants 55 to 75 at 450 ms, and 55 to 65 at 2 s. That is up to nine times the load on a drowning catalog, and it tests one broker, not 200. On a store of 300 ms it is 10 segments a second, not 6.7 (`pace_test.go:111`).
   - Moves in steps (`TestARoutineMoveTakesLittleOfTheTrafficAtATime`, `TestStepsKeepTheWritersEven`). Nothing bounds the share of traffic that an evening out moves at once.
6. **A sequencer that stalls now ends its tenure with claims open** (read, not run; `internal/stream/sequence/stalling.go:77`). That should be as safe as a crash. But only `stalling_test.go:100` aims at it, and it is about delays and terms, with a `Lost` set by hand. Add a producer without idempotence that checks its order.
7. **Patience reaches a read whose failure is swallowed** (read, not run). `internal/table/commit/table.go:228` makes all of a commit impatient. `internal/state/snapshot/schema.go:127` takes any error for "cannot tell", so one GET of 700 ms can give a table of level 1 an empty column. No value is wrong.
8. **Every fold writes a light file** (read, not run; `internal/table/fold/encode.go:185`), though `Light` is "for a file that a merge will soon replace". One that no merge takes stays larger. `light_test.go` compares merged bytes only.
9. **The changelog and comments are wrong** (read, not run). `CHANGELOG.md:77` and `:79` announce `--thrifty` twice, and give `--puts-per-gib` as 1,400 and as 900. It is 1,400. `tablefile/compress.go:31` and `merge.go:115` cite `encoding-twice.md` and `merge-windows.md`, which do not exist.
   Six metrics that `1a001b96` documents are gone, with a line in the changelog. `--puts-per-gib 0` was an error, and now means the default (`cmd/tarn/broker.go:98`).

## The other tests (read, not run)

| Was | Now |
|---|---|
| Healthy hours, with 200 brokers and with 20 | Weaker: 6 seats and 6 spares (`vitals/judge_test.go:93`), though with pauses and no probe allowed |
| A quarter avoided: store 250 ms and clients 200 ms, in 3 s | Weaker: 300 ms and 500 ms, in 4 s (`judge_test.go:29`, `78`). Clients are tried on one seat |
| `TestAVerdictOutlastsAnAbsenceAndAChangeOfJudge` | The change of judge is in `TestSwapsAreBounded`. I found no test of the absence |
| `TestAFlappingBrokerCausesFewMoves`, 12 an hour | `decide_test.go:297`: 15 in 20 minutes, for three brokers. It and `TestSwapsAreBounded` take their limits from the product's constants |
| `TestWorkThatMakesAnyBrokerSlowIsNotPassedRound`, 2 moves in 5 minutes | Weaker: `judge_test.go:243` covers a seat with more load, and `TestSwapsAreBounded` allows 9 in 3 minutes for a cell |
| `TestAnOverloadedClustersHotSpotIsAvoidedOnlyIfItLasts`, `TestAnOverwhelmedNodeKeepsItsWorkAndASickOneBesideItDoesNot` | Half: nothing moves (`judge_test.go:163`). The sick one is no longer avoided |
| `TestAStarvedBrokerThatStopsLeavesAtOnce`, gradual returns, probe rounds, learned capacity, narrowing | Gone with their mechanisms. `surge_test.go:155` now wants 4 writers after a surge, not 2 |
| `TestABusyTopicNeverLiesOnOneMachine` | Given up, as the changelog says |
| `TestABrokerWithAHotLaneShedsItsOthers` | Weaker: it keeps up to half of them (`route_test.go:147`) |
| `TestLanesAreEvenInRunsAndMoveOnlyWhenTheyMust` | Weaker: evenness after growth is not checked (`route_test.go:76`) |
| `routes.golden` | A traffic report of version 1 is no longer read by `route_test.go:237`. It is only a hint |
| The fence's and the recording's kinds of key | `crew/` is in neither list (`test/sim/fence_test.go:40`, `test/upgrade/record_test.go:41`). Its writes are fenced |
| "Too little to notice", 60 ms; "a quiet broker", 0.4 MiB/s | 30 ms (`succession_test.go:66`) and 0.0125 MiB/s (`read/pace_test.go:16`): they follow changes in the product |
| The three of `assign_test.go` | As strict or more, in `crew/crew_test.go` |
| Coordinators, dead writers, lost zones, sequencers, any stored routing, outages, hung objects, starvation, the compactors' slow and handover tests, `shred/json_test.go`, planted bugs | Held, by the tests that [cells](cells.md) and [vitals](vitals.md) name, or only adapted. The slow compactor's reason is no longer checked. I matched the old planner's other tests by name, not limit by limit |

## Looked at, and nothing found (read, not run)

- **Blocks before their commit.** `Landed` only fills the cache (`read/preload.go:33`). A walk reaches a block through a committed entry, by segment and offset, after its checksum. `read/recall.go:84` prepends only entries with no gap.
- **A fold taken twice.** The commit still drops the second as stale (`commit/draft.go:174`), and `fold/rival.go` only saves work. A file under a new name is read back again (`fold/propose.go:190`).
- **Merges.** None copies row groups. Only the windows are wider, and the guard's code is unchanged.
- **Shared reads of the catalog** begin after their callers did (`catalog/shared.go:58`).
- **Formats.** Files and segments keep theirs, old routing keys are passed over, and backups leave `crew/` out. Peer frames changed within version 2, which is right only while that is unreleased.
- **Flags.** This change removes none, and refuses no value that worked.

## Replaced, and not deleted (read, not run)

- Naming an object anew is written twice, each with its own `maxNames` (`objstore/straggle.go:41`, `fold/propose.go:176`). `storePatience` is there twice too, and so is `FullShare` (`crew/crew.go:22`, `health/metrics.go:6`).
- A slow writer has three judges in a sequencer's path: probation (`sequence/patience.go`), `Loss` (`sequence/stalling.go:47`), and vitals.
- Old keys under `health/` stay in an upgraded catalog. `routes/plan` is deleted.
- `route/testdata/starved.golden` is kept for a key that ends with its lease.

## Since then

Item 1 is restored, item 3 fixed with a test, and the changelog of item 9 mended. Of item 2, the race of the cut with a first Produce is fixed, with a unit test.
The rest of item 2 [was a bug](slow-brokers-stay-listed.md), whose test covers item 6 too. For items 4 and 5, see [moves that feed themselves](moves-that-feed-themselves.md).
