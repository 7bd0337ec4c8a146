# A costly table held up its band for minutes on a compactor that was short of cores

**How it showed.** CI found it: `TestCostlyValuesHoldUpNoOtherTable` failed with the race detector on a busy host. Beside empty Protobuf messages of 990 columns,
the bystander's table had no new row for two minutes. The attacker's table was set aside only after three. On four busy cores the wait was 109 s.

**Cause.** A table's allowance in a shared round was [only counted](../costly-tables.md): 48 million excess entries, divided among the round's tables.
That is half a second of a free core. On a slow one, the others waited for however long it took to use that up.

**Fix.** The stretches of work that have excess entries are timed too. Once a table has over a million of those, and they have taken five seconds of a round that it shares, it is set aside.
Ordinary events have no excess, so however slow the machine is, their tables stay. The test is as it was. On the same cores its bystander now lags by 9 to 26 s, with the race detector.

**Tests.** `TestOnAStarvedCompactorOnlyACostlyTableLeavesItsRoundEarly`, in virtual time, and the one above.

**Cost.** A sparse table that is within its count can be set aside by a starved or paused compactor, and named as costly. That round's work on it is done again. It comes back after a calm minute.
Under repeated pauses of 5.5 s such a table lagged by 40 s, where it was 18 s before.

## Still open

An independent tester of the fix found that several such tables in one band each get their five seconds. On a compactor that ran a thirtieth of the time, ten of them kept a bystander's table waiting for 100 s.
The same events in one topic cost it 17 s. `TestOnAStarvedCompactorManyCostlyTablesDelayARoundNoMoreThanOne` shows it.

One stopwatch for the whole round was only argued. It needs a far lower floor than a million entries for each table. One pause of a compactor would then set aside every slightly sparse table of a band,
and those would have to take turns, two at a time, for a minute. That seemed worse than the wait, which needs a compactor that hardly runs.

The same tester once saw tables come back within 20 s on such a compactor, so that the bystander waited again. Probably its lease had lapsed: a band forgets what it has set aside when it is given up.
