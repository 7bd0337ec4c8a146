# A reading of changed tests, promises and upgrades

**Status:** a record of a reading.

**A language model made these verdicts.** It wrote none of the changes. It read the changes to existing tests from `726abeee` to `62a62b38`, and three older ones. Only what has a count was run, on four busy cores.

## Weaker

| Test | The change | The strict form | Now |
|---|---|---|---|
| `TestAHungStoreNodeMakesNoTableLate` | Names are dealt in turn, not by hash, so no two in a row hang | **Breaks promise 35:** 15.75 s in 1 of 60 runs with one node of 8. With one of 20, all 60 passed | `TestARunOfNamesOnAHungStoreNodeMakesNoTableLate` is expected to fail. Runs of 2, 4 and 6 names gave 8.75, 14.5 and 15.75 s, the worst of three each. With 12, as it has, a table stands still for most of the minute |
| `TestAReplayTakesWhatTheLinkHasSpare` | 50 ms for 40, and five more seconds skipped after a change | A link that narrows failed 24 of 30. The other cases passed all | 40 ms is back: 37 at worst in 300 runs. The narrowing link still skips those seconds, and has a test that is expected to fail: 1.2 s at best in 100 |
| `TestASurgeOnFewPartitionsSplitsTheirCellInSeconds` | A tenth more load on the busiest seat | One second's noise crosses the limit, at up to 52,959 for 52,000. The mean is 50,741 | The old limit holds for each seat's mean too |
| `TestATwinThatHasJustLostKeepsItsConnection` | It passes, and its known issue was deleted | The twin of a GET over 256 KiB is still cancelled | That has a known issue and a test |
| `TestWithFewerBrokersThanSeatsAllShareTheLoad` | It waits 80 s. No commit has an earlier form | With eight brokers, one has 40% over its share until second 61. No event waits by second 10 | Left: the manual allows one evening out in a minute |
| `TestLateFilesGetEarlyCommitsButFewMore` | Three more commits for each new committer | The same limit with one committer. Three runs had one, and 56 to 60 commits of 76 | Left. Nothing in it bounds the changes of committer |

## As strict, or following the product

| Test | Verdict |
|---|---|
| `TestManyBusyTablesKeepTheirLagOnFewRequests` | The old test was wrong: 30 tables had 90 reads, and a compactor's own took over 200. What is left out is 18 to 26 reads a second, mostly of `cluster/` and for backups. With 512 tables, which do not rest, 113 files took 87 reads, or 110 with those |
| `TestManyTablesKeepTheDefaultLag` | Follows resting tables, with the same limit. The test above checks first loads |
| `TestAStoredBatchIsNotRefusedForADamagedTopic` | The same checks. Only the way to make a broker read the damage is new |
| `TestPutsFollowTheTrafficAndTheStore` | Follows a shorter gap, with the same tolerance |
| The simulation's audit of claims | As strict: the lean form has the whole claim's checksum, and the pointer is followed |
| `judge.py` | It wants another value for an enum's branch that is read as a string's, and skips nothing new |
| `TestAnAvroFieldThatMatchesTwoOfAWritersGetsNoName` | Follows the product, which withholds a name where it chose. Promise 123 allows that, and the changelog has the step |
| `http_routes_test.go` | 401 is accepted only for the one route that takes a pass. `TestAPassOpensOnlyItsTopicsRowsForAnHour` checks that one |
| `TestManyQuietPartitionsKeepFewSeats` | Waits two more minutes, as the product now does. A new test holds that nothing moves meanwhile |
| A cold cluster on a slow store | Stricter: 13 cells, where 26 were allowed |
| Planted bugs, `frames-2.golden`, idle connections, Prometheus, `strain_test.go`, sleeps for lingering twins | Adapted |

**Can the checker hide a loss?** Not by `2b99a1cb`: a run that was stopped returns an error, and no report.
By `af5ba747`, only in the compacted tenth of `tenfold`'s topics. There an event that is lost passes if its key is written again before the run ends, even after the loss was seen. A key's last event must be there.

## Work that was undone

Each commit's removed lines were matched against those that the commits before it had added. Only `37e1ef97` undid another's work: a journal entry and three results, which are all back.

## Promises that are weaker since `299b48e5`

| Promise | How | Did its page say so? |
|---|---|---|
| 35 | A resting table commits once a minute, and catches up when it is loaded | No. It does now |
| 110 | Two thirds of the compactors can lose work | No. It does now |
| 111 | A starved broker that is cut off stays for ten seconds, not three | No. It does now |
| 9, 17 | A recent segment that is lost with its sequencer holds producers | Not in the known issue, which has it now |
| 108 | A move "reorders nothing" became "keeps the order of promises 18 and 19" | Yes |
| 109 | It gained a time, but needs a spare, a swap in the budget and no backlog. A writer can misreport | Yes |
| 21, 44, 109, 114, 123 | New known issues: very many busy bands, a client that asks a silent broker, a mildly capped link, a takeover that waits for a hung segment, and names withheld after JSON | Yes |

## Upgrading from level 5

New brokers and compactors serve only at level 6, so only catalog members run beside old ones. Their reports gain two fields, and a member whose donor does not know the new path takes a copy.
The upgrade from `1a001b9` under load, which restarts the members in turn, passed once at `eb4fedb3`. So did the test of old nodes that wake after it.
Every flag, metric, alert and variable of Tarn's that the docs of `1a001b96` name is still documented, or in the changelog. That compares names, and no behaviour.

## The renames and moves after `0e9b0423`

This too is a model's reading, by one that wrote none of the changes but the first fix below.

**Method.** String literals, numbers, exported fields with their tags, and test names were listed for both trees and compared. Each function was hashed without its names and strings, and those whose hash changed were read.
That cannot see one constant put in another's place.

No stored name, tag, metric, flag or route changed. Messages did, and the changelog says so. No line of `costs.tsv` lost its test, though 18 had none before. No moved test is weaker.
`TestALateConsumersLanesShareEachGet` came to write its segments 1 ms apart. At the first 50 ms it takes 275 and 355 GETs, of 600 allowed.
`TestOverdueBandsGoToTheLeastLoadedInFewSteps` now sets up by hand the plan that the old deal gave 40 compactors. From the new deal, the same case takes two steps, not one, and meets the limit on bands.
`latest`'s model no longer lets a row be missing, and keeps its seeds.

| Commit | Finding | Now |
|---|---|---|
| `a2ed08bc` | A member served reads without etcd's check of the request, and an unknown sort target made it panic | Fixed: `TestAMalformedReadIsRefusedAndStopsNoMember` |
| `83f082e8` | A late consumer that asked for half of its partitions at one offset, again and again, starved the rest. They stayed at offset 12 to 14 for 800 fetches | Fixed by `5de12a95`. They reach 200 within 400 fetches |
| `250d1a7d` | On a full machine, one overdue band anywhere stopped backfill and scrubbing without bound | Fixed by `ae121b71` |
| `25adbde3` | Below 1 MB/s, a seat that waits under 100 ms for CPU keeps its place | As meant, but promise 109 does not say so |

Three catalog members served 2,487 reads of a sliding window of 5,000 keys, with ten limits and in both directions, through six stops, three kills and two snapshots. None was stale, short or out of order.
Five late consumers at random offsets, in caches of 1 and 4 MiB, all caught up in order on eight seeds of virtual time.
`ed5b2dce`, `d9243d2f`, `acc67e7b`, `be57ed39` and `c92fe1fd` were read too, with no finding.
