# While topics were being deleted, DeleteRecords failed and no lane was checkpointed

**How it showed.** An independent tester of the core found it, on a healthy cluster. Beside 20 deletions of empty topics a second, 11 of 11 DeleteRecords of another topic failed after 8 s, and no checkpoint was made.
Only checkpoints trim a lane's entries, so the catalog would have filled.

**Cause.** Both took the topics' guard, uploaded for 100 to 300 ms, and then committed with it. Any deletion meanwhile failed the commit, and the next try uploaded again. [The gap between two deletions](w10-many-deletions.md) is time enough only for a commit.

**Fix.** `Registry.CommitGuarded` sends the same commit again with the newer guard, if the topic, or every topic of the lane, is still there.

**Cost.** One read of the topics after each conflict of such a commit.

**Tests.** `TestDeleteRecordsIsNotHeldUpByTheDeletionOfOtherTopics` and `TestDeleteRecordsBringsNoDeletedTopicBack`, in `internal/table/expire`, and `TestALaneIsCheckpointedThoughOtherTopicsAreDeletedDuringEachUpload`, in `internal/stream/ingest`.
