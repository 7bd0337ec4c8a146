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
