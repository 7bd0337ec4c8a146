# `tarn limits free-schemas` missed events that were sent while it ran (narrowed)

**Who found it.** It was a known cost of [reading the tables](free-schemas-trusts-a-full-list.md), and a test showed it. It breaks promises 32 and 106.

**How it showed.** A producer first used a schema while the tables were being read, which can take hours. The schema was removed.

**Cause.** The command read each table once, and never read a lane. The subjects stayed until the end, so producers could go on finding the ids.

**Fix.** After the tables it reads what is new: the lanes, and then the files that it has not seen, of old and new topics. Events move that way, so none slips between.
With `--yes` it then removes the subjects, reads what is new again, and only then removes the schemas. It repeats that read until one takes under a second, three times at most.
It also removes nothing while a topic's key is damaged. Such a topic's events had been passed over.

**Options**, by argument.

| Option | Why not |
|---|---|
| Wait for folds again, and read only files | The gap would be as long as the tables lag |
| Remove, look again, and put back what was named | A command that is killed puts nothing back, and meanwhile the text may have got another id |
| Brokers refuse events that name a doomed id | They would have to look into every record, and any bytes may begin like an id |

**Still open.** A producer that had the id before its subject went, and has no stored event that names it, can send its first during the last read: `TestASchemaThatIsFirstNamedDuringTheLastLookIsNotFreed`. It could as well send it after the command has ended.

**Cost.** One GET for each unfolded block, also without `--yes`, and up to four more walks of each table's index; not measured on a large cluster. If the last read fails, the subjects are gone and their schemas stay, until a run without `--subjects`. The error says so.

**Tests.** `TestASchemaThatIsFirstNamedWhileTheTablesAreReadIsNotFreed`, `TestASchemaThatIsFirstNamedAfterThePlanIsNotFreed`, `TestASegmentThatGoesIsPassedOverOnlyIfItWasFolded`, `TestALongLookAtTheNewestEventsIsFollowedByAnother` and `TestNoSchemaIsFreedWhileATopicCannotBeRead`.
