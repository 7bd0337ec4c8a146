# A Produce was acknowledged 8 s after its right was revoked (narrowed)

**Who found it.** Independent testing of secured clusters, with a slow store. Promise 58 says five seconds.

**Cause.** The right was [last checked](../permissions-at-each-commit.md) before the write path took the batch.

**Fix.** It is checked again after the upload, for each batch that came over four seconds ago. If it has ended, the writer gives that offer up, so its claim is never committed. The producer is told of a timeout, as for any claim in a stored segment, and its retry is denied.

**Cost.** Other batches of the same band and segment time out too, and are sent again; with `acks=0` they are lost, which is a known issue (`TestARevokedBatchDoesNotFailAnotherUsersBatch`). That takes both a revocation and an upload that is four seconds late, and has [since been fixed](a-revoked-batch-fails-its-neighbours.md). A secured broker reads the clock once more for each batch.

**Still open.** Once the writer has reported the upload, nothing can call the commit back: `TestABatchIsNotCommittedLongAfterItsRightEndedWhileItsCommitStalled`.
The commit itself would have to compare the revision of the ACLs. Every change of any ACL would then void every open claim in the cluster, so that was not built.
Withholding only the acknowledgement would hide the write, and not stop it.

**Tests.** `TestABatchIsNotCommittedIfItsRightEndedDuringItsUpload` and `TestTheWritePathIsToldOfARightThatEndedWhileItsBatchWasLate`.

**Since then,** [commits compare the rights](../commits-compare-the-rights.md), which closes what was open, and no batch is spared for four seconds.
