# Defaults and renamed fields were null after a long history, or a large default

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 60 renamed fields, versions from the 58th on filled only their own columns | Each version described every earlier rename again, and fills have 128 KiB | A plan joins the fills that are there, for a few bytes each | `TestRenamedFieldsStayInBothColumnsThroughManyVersions` |
| Once a table's schemas had 16 MiB of text, no new default was filled in any row | Earlier schemas used up the bound that the types of defaults needed too | Each has its own | `TestADefaultIsInTheRowsOfRecentVersionsAfterALongHistory` |
| A default over 4 KiB was null | A bound | Larger ones share 32 KiB | `TestALargeDefaultIsInOlderRowsToo` |
| After that change, a default of 30 KB in a record that was used six times took 240 KB, so the table got no further fills at all | It counted once, and each use has a fill | It counts for each | `TestALargeDefaultCountsForEachUseOfItsRecord` |
| A field's names from about the fiftieth were null in other rows. So was the third name of each field in a record of 900 | Each pair of names has a fill, as JSON | Fills over 128 KiB are stored compressed | `TestAFieldIsInTheColumnsOfAllItsHundredNames`, `TestEveryFieldOfAWideRecordCanBeRenamedTwice` |
| Versions over 16 MiB of text back got no new default or name | Each was parsed again for its aliases, within a bound | Each is parsed when it is new, and the layout keeps its *outline* | `TestADefaultIsInTheRowsOfTheOldestVersionAfterALongHistory`, `TestAliasesAndDefaultsOfVersionsFarBackStillCount` |

The last two were found by the author, while reading. The random histories of `internal/format/tablefile` were run once with outlines forced for every version, and passed.

**Cost.** A large default is copied into each older row, so a topic of tiny events that has one may be set aside as costly. Version 3 of the layout has two more members, `packed_fills` and `outlines`,
which only tables near these bounds get. Packed fills are unpacked for each file that is written, up to 1 MiB of JSON. They stay packed in memory, or a layout would take ten times what its limit has counted.
A table that meets many versions at once now parses all of them twice, and not only the newest 16 MiB.

## Still open

Three bounds are left. Each has a test that is expected to fail. Consumers get the right bytes in all three.

- **Large defaults** (`TestADefaultOfAnySizeIsInOlderRows`). A layout must fit in one transaction of 1 MiB, of which plans may take three quarters, and a single schema may have a default of 256 KiB.
- **About 150 names for one field** (`TestAFieldIsInTheColumnsOfAllItsTwoHundredNames`). Each pair of names needs a fill, and whoever writes a file goes through them all.
- **Over 32 MiB of versions at once** (`TestTheDefaultsOfAVastHistoryAreAllInItsOldestRows`). An outline lacks the values of defaults. A fold holds the newest 16 MiB parsed, and parses 16 MiB more for those.
  With the default limits a subject has so much only by its references.

Some bound must stay while a layout is one value, and is made within a fold. Four ways out were tried, and none was kept.

| Built | How it failed |
|---|---|
| A refusal: registration relates the subject's versions with the new one, and refuses it at a bound | It refused a default of 40 KB under `orders-value`. The same two versions under their record's own subject were taken, and the column was null as before: the registry cannot know which tables will meet a schema, or with which others. It cannot reach what is registered already either. And it breaks promise 93, and stops a producer that registers as it starts, for the sake of older rows |
| A marker: the layout lists the plans that lack a fill, and their rows get a `_kafka_error` | New rows of the old version were marked, but became unfit and were kept whole. Rows that were folded already, which are nearly all, stayed unmarked, since backfill never makes a typed row unfit. The column was null in both, so a sum was as short as before |
| Fewer fills for many names: every column copies the field's first one | A hundred names fitted if they came at once, but only 80 if they came one by one, since a plan's fills must keep their order. The bound only moves |
| No bound on defaults, as if fills were kept in the bucket. Only the bound was lifted; the storing was not built | Room in the layout is not all that is short. With a default of 120 KB, 5,000 events of six bytes became a file of 366 MB, and writing it took 1.8 GiB of memory. At 30 KB, which is allowed, it is 97 MB and 0.6 GiB. A compactor that runs out of memory stops other tables too |

Not built: naming such a column among the table's incomplete ones for good. The answer would be as short as before, and stock engines do not look there.
