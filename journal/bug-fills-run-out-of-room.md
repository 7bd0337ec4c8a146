# Defaults and renamed fields were null after a long history, or a large default

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 60 renamed fields, versions from the 58th on filled only their own columns | Each version described every earlier rename again, and fills have 128 KiB | A plan joins the fills that are there, for a few bytes each | `TestRenamedFieldsStayInBothColumnsThroughManyVersions` |
| Once a table's schemas had 16 MiB of text, no new default was filled in any row | Earlier schemas used up the bound that the types of defaults needed too | Each has its own | `TestADefaultIsInTheRowsOfRecentVersionsAfterALongHistory` |
| A default over 4 KiB was null | A bound | Larger ones share 32 KiB | `TestALargeDefaultIsInOlderRowsToo` |

**Cost.** No format changed. A large default is copied into each older row, so a topic of tiny events that has one may be set aside as costly.

## Still open

The three bounds have moved or count less, and are still there. Each has a test that is expected to fail. Consumers get the right bytes in all three.

- **Large defaults** (`TestADefaultOfAnySizeIsInOlderRows`). A layout must fit in one transaction of 1 MiB, of which plans may take three quarters, and a single schema may have a default of 256 KiB.
- **About fifty names for one field** (`TestAFieldIsInTheColumnsOfAllItsHundredNames`). Joining fills did not help here: each pair of names needs one of its own.
- **Versions over 16 MiB back** (`TestADefaultIsInTheRowsOfTheOldestVersionAfterALongHistory`). They are not parsed again, since a fold waits for that. Relating them by their plans alone would
  miss their aliases, and put a default where a renamed field's value belongs.

Some bound must stay while a layout is one value, and is made within a fold. The honest error, to refuse the schema, breaks promise 93. Not tried: keeping fills in the bucket, and relating in the background.
