# A KIP-848 commit that crossed a heartbeat was refused

**How it showed.** A consumer that closed while a heartbeat raised its epoch lost its last commit, with `STALE_MEMBER_EPOCH`. Kafka 4.4 takes it (KIP-1251).

**Cause.** A commit needed the member's exact epoch. **Fix** (in 2c366c1). A member's `Granted` says since which epoch it has held each partition, and it may commit for those in any epoch since.

**Tests.** `TestMemberMayCommitInAnOlderEpochForWhatItHasKept`; `TestGroupAnswersAreKafkas`, "commit across epochs". **Cost.** A stored field, so it needs format level 2.
