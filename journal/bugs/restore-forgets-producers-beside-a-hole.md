# After a restore that made a hole, a retry was stored twice

**How it showed.** Independent testing of the operator's tools lost one producer's segment with the catalog. Another producer's retry, of a batch that the restore had brought back, was stored again.

**Cause.** A producer whose acknowledged batch is lost would be out of order for ever. Nothing says whose it was, so the restore forgot all the partition's producers.

**Fix.** It forgets only the batches that it did not bring back, and the checkpoint records where the loss begins. A producer with no batch since then may resume further on, as an unknown one does. Its retries are recognised as ever.

**Tests.** `TestARetryIsStoredOnceAfterARestoreThatMadeAHole`, `TestAProducerThatHasLostBatchesMayRetryTheOthersAndSkipOnce` and `TestABatchThatARestoreHasLostDoesNotPassForStored`.

**Cost.** Twenty numbers in such a lane's checkpoint.
