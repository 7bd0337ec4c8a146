# Unit tests that failed once in hundreds of runs

**Found by** running each unit test alone up to 400 times. Three whole runs of the suite in a row had each failed another test. Among 2,000 tests, a few that fail once in 300 runs are enough for that, and no whole run is likely to show the same one twice.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestFailedLoginsAreLoggedWithTheirAddressAtABoundedRate` | 1 of 337 | A failure that was left out could be counted on the line of an earlier one | The product decides and counts under one lock |
| `TestNoClaimIsRolledForwardOnceARestoreHasBegun` | 2 of 400 | The node noticed the restore first and stopped, so the commit ended as cancelled | The test takes the node's own error then, and also checks that nothing was committed |
| `TestLanesThatDoNotFitTogetherAreAllWrittenAndKnowTheirProducers` | 6 of 634 | It counted producers at the very instant of virtual time in which a band took its overdraft. In four such cases the count was back at 8,000 within that instant | The test counts once that instant has settled. Its limit is the same |
