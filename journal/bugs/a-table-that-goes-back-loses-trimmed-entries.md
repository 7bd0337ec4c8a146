# A table that a restore took back lost the events of trimmed entries

**How it showed.** By reading, and then in a test. While the transcript stood still, a topic's events were folded and their entries trimmed. Then its root, its layout or the topic's own value
was damaged before any image had it, and the whole catalog was lost. The restore made a hole of those events, and only salvaged them.

**Cause.** The transcript goes on past entries that have left the catalog, since the newest table has their events. But for want of one of those values the restore takes an older table,
and no image has the entries that follow it.

**Fix.** From level 3 each checkpoint stores the entries that it trims, and the sweep waits while a value is owed. Where a lane's entries have a gap, the restore now follows those objects back
until it is closed (`readTrimmed` in `recovery/restore/lanes.go`).

**Test.** `TestATableThatGoesBackGetsTheEntriesThatNoImageHas` fails without it, for each of the three values.

**Cost.** No format changes. One read for each checkpoint since the gap, and none without a gap.

**At level 2** no trimmed entries were stored. They now are: `TestAtLevelTwoATableThatGoesBackGetsTheEntriesThatNoImageHas` fails without that. It costs a second PUT for each checkpoint, as at level 3.
`ea5e78b` overlooks the field that names the object, leaves it out of its own checkpoints, and sweeps the object like any that nothing names, which is what should happen to it.

**Still open for entries that an earlier release has trimmed below level 3.** It stores none, and cannot be made to. Only the newest table's files then have those offsets. Two ways for the restore were weighed, and not built:

- Taking the newest root all the same. Its files may have columns that the older layout would give to other fields, or partitions that the older topic would give out again. And it does not help if the root is what is lost.
- Building a new index from the files that no table names. That needs the same layout and partitions.
