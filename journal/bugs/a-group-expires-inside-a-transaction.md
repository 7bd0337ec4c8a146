# A group expired inside an open transaction

**How it showed.** Independent testing of the core found it, with a `--group-retention` of 20 s. The transaction then committed its events without its offsets. DeleteGroups did the same with any retention.

**Cause.** Expiry and deletion looked at members and commits, and not at staged offsets.

**Fix.** A group with staged offsets is not idle. DeleteGroups and OffsetDelete settle first, and treat an open transaction as a member.

**Not chosen.** Aborting the transaction, which would let a right on a group end another user's work.

**Cost.** Deleting the group of a job that was killed waits for its transaction to time out. Kafka was not run, and may not wait.

**Test.** `TestAGroupKeepsTheOffsetsOfAnOpenTransaction`.
