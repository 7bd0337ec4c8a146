# A revoked user's late batch made others lose events sent with `acks=0`

**Who found it.** It was a known cost of [the check after the upload](a-slow-upload-outlasts-a-revocation.md). It broke promise 103.

**How it showed.** Ann's right ended during a slow upload. Bob's batch in the same band and segment timed out, and was never committed.

**Cause.** The writer gave up the whole offer, in the belief that a claim stands or falls whole. A claim does, but an offer can have another.

**Fix.** The writer withdraws the one batch, as it does one that was overtaken, in the report that says that the segment is stored. The sequencer cuts, and claims the rest again. No message or format changes.
The revoked batch still gets a timeout, since a restore could adopt the first claim.

**What failed.** Withdrawing alone was enough only with a quick store, and a batch is seldom late with one.

| Case | What went wrong | Now |
|---|---|---|
| PUTs of over 4 s | The new claim needs a second PUT, and two do not fit in the 8 s | An offer that was claimed again may take twice its upload and a second, at most 16 s |
| PUTs of 3 s, two writers | The sequencer said `Stalled` after 0.6 s. The writers took the band from each other, and each began the claim's PUT anew, until all timed out | While it stores a claim, it waits twice as long as the writer's own upload took |
| The revoked batch is a retry | No claim refuses a retry, so a contested one was never approved | A retry counts as withdrawn, since it writes nothing |

**Cost.** The band waits for one more PUT. After any cut, a batch whose upload took over 3.5 s may hear of a timeout later than before. A writer whose upload was slow is that much slower to replace a sequencer which cannot store claims.

**Still open.** This rule does not reach a commit that stalls: a transaction that has been sent cannot be called back.

**Tests.** `TestARevokedBatchDoesNotFailAnotherUsersBatch`, `TestARevokedBatchFailsNobodyElseWhileTheStoreStaysSlow` and `TestARevokedRetryIsNotAcknowledgedAndHoldsUpNobody`.
