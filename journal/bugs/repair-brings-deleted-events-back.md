# A plain repair brought deleted events back

**How it showed.** After one flipped bit in a table's starts, `tarn repair` moved a log start from 50 back to 0 and exited with 0. Events that DeleteRecords had hidden were served again.

**Cause.** The starts had one copy, and a repair took earlier ones in their place as if that lost nothing.

**Fix.** They are written twice, and a repair takes the spare. If both are gone, earlier starts take `--accept-loss`.

**Tests.** `TestDamagedStartsBringNoDeletedEventBack`, `TestLostStartsFallBackToTheLastEarlierOnes`.

**Cost.** One small PUT more whenever a start moves, beside the first. Starts that an earlier release wrote have no spare until they next move.

## Both copies lost

**Cause.** Both were in the bucket. The catalog, its transcript and its backups had only their name, and the table drops deleted rows later or, with `table.retention.ms`, never.

**Fix.** From format level 3 the root has the starts too, so they are as safe as the offsets. Brokers and a plain repair take that copy. Compactors add it to older roots.

**Tests.** `TestDeletedEventsStayDeletedThoughBothCopiesOfTheStartsAreLost`, `TestAPlainRepairTakesLostStartsFromTheRoot`, `TestTheRootsCopyOfTheStartsFollowsEveryChange`, `TestStartsFromBeforeAnUpgradeAreCopiedIntoTheRoot`.

**Cost.** Version 2 of the root, which is about five bytes larger for each partition once anything has expired or been deleted, in every commit.

**Still open** below level 3, where nothing new may be stored and so nothing knows the starts. A plain repair refuses. Taking the partitions' ends for them would hide events that were never deleted.
Test: `TestBelowLevelThreeDeletedEventsOutliveTheLossOfBothCopiesOfTheStarts`.
