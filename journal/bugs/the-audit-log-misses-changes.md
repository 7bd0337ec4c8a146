# The audit log missed a denied erasure, a rewind and a forced abort

**How it showed.** Independent testing of the guards found it. None of these left a line: `tarn erase` by a user without the right, a rewind of a group by TxnOffsetCommit, and ending another's transaction by InitProducerId.

**Cause.** An erasure is refused at a route that changes nothing, and the other two requests were not audited.

**Fix.** That route records its refusals. Offsets in a transaction from outside a group are recorded like plain ones. So is an InitProducerId that aborts an open transaction, under the same cap.

**Cost.** A job that restarts in the middle of its transactions leaves a line for each.

**Tests.** `TestARewindInATransactionAndAnAbortByASuccessorAreAudited` and `TestARouteThatComesBeforeAChangeRecordsOnlyRefusals`.
