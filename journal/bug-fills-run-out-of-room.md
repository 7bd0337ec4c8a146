# Defaults and renamed fields were null after a long history, or a large default

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 60 renamed fields, versions from the 58th on filled only their own columns | Each version described every earlier rename again, and fills have 128 KiB | A plan joins the fills that are there, for a few bytes each | `TestRenamedFieldsStayInBothColumnsThroughManyVersions` |
| Once a table's schemas had 16 MiB of text, no new default was filled in any row | Earlier schemas used up the bound that the types of defaults needed too | Each has its own | `TestADefaultIsInTheRowsOfRecentVersionsAfterALongHistory` |
| A default over 4 KiB was null | A bound | Larger ones share 32 KiB | `TestALargeDefaultIsInOlderRowsToo` |
| After that change, a default of 30 KB in a record that was used six times took 240 KB, so the table got no further fills at all | It counted once, and each use has a fill | It counts for each | `TestALargeDefaultCountsForEachUseOfItsRecord` |

**Cost.** No format changed. A large default is copied into each older row, so a topic of tiny events that has one may be set aside as costly.

## Still open

The three bounds have moved or count less, and are still there. Each has a test that is expected to fail. Consumers get the right bytes in all three.

- **Large defaults** (`TestADefaultOfAnySizeIsInOlderRows`). A layout must fit in one transaction of 1 MiB, of which plans may take three quarters, and a single schema may have a default of 256 KiB.
- **About fifty names for one field** (`TestAFieldIsInTheColumnsOfAllItsHundredNames`). Joining fills did not help here: each pair of names needs one of its own.
- **Versions over 16 MiB back** (`TestADefaultIsInTheRowsOfTheOldestVersionAfterALongHistory`). They are not parsed again, since a fold waits for that. Relating them by their plans alone would
  miss their aliases, and put a default where a renamed field's value belongs.

Some bound must stay while a layout is one value, and is made within a fold. Three ways out were built, and none was kept.

| Built | How it failed |
|---|---|
| A refusal: registration relates the subject's versions with the new one, and refuses it at a bound | It refused a default of 40 KB under `orders-value`. The same two versions under their record's own subject were taken, and the column was null as before: the registry cannot know which tables will meet a schema, or with which others. It cannot reach what is registered already either. And it breaks promise 93, and stops a producer that registers as it starts, for the sake of older rows |
| A marker: the layout lists the plans that lack a fill, and their rows get a `_kafka_error` | New rows of the old version were marked, but became unfit and were kept whole. Rows that were folded already, which are nearly all, stayed unmarked, since backfill never makes a typed row unfit. The column was null in both, so a sum was as short as before |
| Fewer fills for many names: every column copies the field's first one | A hundred names fitted if they came at once, but only 80 if they came one by one, since a plan's fills must keep their order. The bound only moves |

Not tried: keeping fills in the bucket, and relating in the background.
