# A retry was given the offset of an aborted copy

**How it showed.** Independent testing of the core found it, with a raw client. It aborted with two batches in flight, and sent both again in its next transaction. The old second batch landed after the new first.
The new second was acknowledged with the old one's offset, so the commit lacked it.

**Cause.** An original counted as the caller's if it lay after the first offset of the caller's transaction.

**Fix.** Every offset of the original must have the caller's ticket. Otherwise the batch is out of order, and its client aborts.

**Cost.** None. The same entries were read before.

**Test.** `TestARetryIsNotGivenTheOffsetOfAnAbortedCopyThatLandedLate`.
