# A plain repair brought deleted events back

**How it showed.** After one flipped bit in a table's starts, `tarn repair` moved a log start from 50 back to 0 and exited with 0. Events that DeleteRecords had hidden were served again.

**Cause.** The starts had one copy, and a repair took earlier ones in their place as if that lost nothing.

**Fix.** They are written twice, and a repair takes the spare. If both are gone, earlier starts take `--accept-loss`.

**Tests.** `TestDamagedStartsBringNoDeletedEventBack`, `TestLostStartsFallBackToTheLastEarlierOnes`.

**Cost.** One small PUT more whenever a start moves, beside the first. Starts that an earlier release wrote have no spare until they next move.

**Still open** when both copies are lost and an operator accepts that: `TestDeletedEventsStayDeletedThoughBothCopiesOfTheStartsAreLost`.
