# A restore's account counted offsets as events, and promised an earlier release's commits

**Who found them.** Independent testing of the operator's tools, each twice in two.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "1000 events in its table", of a compacted topic with one | It added up the ends | It gives the snapshot's rows | `TestTheAccountOfARestoreCountsTheEventsOfACompactedTable` |
| "No confirmed commit" was said to be lost, and librdkafka's last 25 were | Below level 5 commits had no notes, and the text did not ask the level | It says that any client's last commits may be lost | `TestTheAccountOfAnEarlierReleaseSaysThatAnyLastCommitMayBeLost` |

Neither costs anything.
