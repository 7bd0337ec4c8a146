# Tests that changed with level 7, read independently

**Status:** a record.

**A language model made these verdicts.** It wrote none of the changes, and ran nothing. It read every removed or changed line of tests and harnesses from `eeec6db7` to `3f09380c`,
and in two changes that were not yet merged. It compared the promises with those of `0e9b0423`. The verdicts are of the changes as read, before any answer to them.

Each weaker test was then given its strict form, and both promises their words back. [The late swap](bugs/a-burst-of-late-timers-costs-a-seat.md) is a known issue.

## Weaker

| Test | The change | Was the old one wrong? | The strict form |
|---|---|---|---|
| The simulations and chaos runs with damage | The last commit's segment is truncated, never deleted. So is any segment while the catalog cannot be read | Only when no node runs, which is a known issue. The workload is narrower in all other cases too | Delete it as before. The run's operator follows the refusal's advice, if the run deleted the segment that it names |
| `TestAnErasuresConditionTakesExactMatchesAndCountsWhatItCannotJudge` | A wide integer among doubles need no longer be counted | Yes: its column's name is now withheld | That event is matched or counted, or the search fails |
| The damage checker's lost producers | A damaged saved trailer stands for its swept segment | Yes | Only "not found" shows a sweep. Any error does now |
| `TestAGroupKeepsTheOffsetsOfAnOpenTransaction` | All checks of deletion went | Only its two refusals | Keep those after a transaction's end, and check a deletion inside one |
| Eleven restores in the simulations of erasure and `latest` | They allow unknown topics to be revived | No | Only the one new test allows it |
| `TestNeitherErasedNorDeletedEventsAreSalvaged` | Harder bystanders replace the known one beside deleted records | No | Keep both |
| `TestAnEarlierReleasesBackupsAreRestoredAtTheNewestLevel` | Every release gets `--old-bucket-gone` | Only for level 6 | Only that gets it |
| `TestEnginesSeeEveryValueOfJSONThatOthersWrote` | `n_string` is read in place of `n` | Yes | `n` must be absent then |

## Promises

| Promise | Verdict |
|---|---|
| 143 | **Weaker.** "Never behind `tables`" became "every event that `tables` has", which leaves out removals. An erasure may lag until `hidden` |
| 109 | **Weaker.** It now excepts a short wait for CPU under 1 MB/s, as the code already did. Longer stalls at that load were measured at up to 10 s, against its 5 s, and it does not say so |
| 25, 30, 62, 74, 84, 88, 115, 119, 139 | Only words and links changed |

## As strict

| Tests | Why |
|---|---|
| Infinite and distant times, names in another case, numbers that a column cannot hold, withheld names | The old ones expected a null, or text in place of a time or a decimal. The new ones expect an exact result, and moved cases are all there |
| Debezium's deletes, lists of offsets | They moved with their code, and gained cases |
| A failed OffsetFetch | The old one expected the code that crashes an admin client. Members still get it |
| A damaged order | Both copies are damaged, with the same assertions. One damaged copy has a new test |
| A restore that sees no damage | It removes one more sign of loss, and asserts more |
| Similar keys | A renamed field now counts as similar, which can only fail an erasure |
| Slow GETs between zones | They end with their contexts. Delays, failure rate and assertions are the same |
| Two planted bugs | The same bugs, in rewritten code |
| Stored forms | Each released form is still read. One unreleased form has a new version |
| Upgrades, fixtures and signatures | They gain a release and checks, or change no assertion |
| The suite | Tests get CPUs for their peak, as planned. Nothing is retried, and a survey passes nothing |
| A tester's soak of recovery | It waits for `hidden` before it judges an erasure, which is when the manual's promise begins. It judges even if the wait fails, and does not wait after a restore. It only prints a failed wait |

## From `77ba9b62` to `7d321178`

**A language model made these verdicts too,** and wrote none of the changes. It read every removed or changed line of the tests, and ran only those that it gave a strict form. The text of the promises differs in 27 and 116 alone.

### Weaker

| Test | The change | Was the old one wrong? | What was done |
|---|---|---|---|
| All tests of `table/latest` | A step writes one extract, so none ran with a compactor's own steps | No | The model's six seeds run both ways: `TestLatestHasEachKeysLastRowThoughAStepWritesManyExtracts` |
| The two tests of rows that leave while `latest` is too large | They waited a second, so that the refusal came before the tombstone | No. Each passed over 100 runs without that | The wait is gone |
| `TestPruningAndSchemaChanges`, `TestEnginesReadTypedValuesAcrossASchemaChangeAndAMerge` | Their float is no longer widened. The script of that bug went too, so no query met such a column | Yes: the backfill replaces the files that they are about | `TestFiltersOnAWidenedFloatAgreeWithItsCells` asks `tarn sql`. **No test asks a stock engine** |
| Three tests of seats whose consumers lag | The same scene must now convict nobody | Perhaps: [that rule swapped healthy seats](moves-that-can-help.md), and the scene cannot tell whose fault the lag is | Left. A seat that is slow only for its consumers is no longer found, which bears on promise 109, and is [listed](sightings-without-a-test.md#understood) |
| kafka-python's commit after a kill | The script's fault is now a cut, which still shows the bug | It could no longer be expected to fail | Left. The kill is a flag that no test gives, so only the simulation guards its fix, with that client's requests |

### Promises

| Promise | Verdict |
|---|---|
| 27, 116 | **Right as a limit.** 116 had this exception already, and 27 now links to it. A commit that waits for no bucket cannot outlive the catalog and its coordinator, the setting is off by default, and its test stays. The list of losses is one shorter by this, and not by a fix |
| 143 | Its words are the same. The manual allows more failures, for keys that may have changed, where rows were wrong before |

### As strict

| Tests | Why |
|---|---|
| A failure of `latest` | Extracts may remain, since they are kept up meanwhile. Twenty loads must fail, where one had to |
| A damaged floor, and rows that leave while there is no room | They demand the right rows where those are now known, and the old failure where they are not |
| A renamed column of the key | It was expected to fail. It now demands a failed load, which promise 143 allows |
| The erasure of a row that `latest` lacks | It was expected to fail. The fixed case counts the rows read, and the open one is still expected to fail |
| Expiry without a compactor | It moved to the simulation, with the same retention, pace and bound, and also forbids leaving early |
| Expired holes | It has more cases. Its last one counts holes before a missed event among the expired, as lag counts offsets |
| A zone that does not exist; `int64` read as `uint64` | The old ones demanded the bugs |
| The catalog's timer slack | It follows a change for speed, and is as exact |
| Scripts of fixed bugs | Each has tests in Go, or its script must now pass. Those of `latest` are far smaller than the scripts were |
| Rendering, retries' reads, the load's report | They assert more |
| Stored forms, fixtures and signatures | Each old form is still read, and no assertion changed |
