# A member's repeat of its last commit is confirmed, and undoes nothing

**Status:** stands, but not in transactions, where [a repeat is staged or refused](bugs/an-aborted-offset-passes-for-a-repeat.md).

**The bug that led to it.** A standby that committed all it had read failed every commit.

**How it showed.** Independent testing of [the fix for lost partitions](bugs/a-member-commits-for-a-lost-partition.md) found it. A librdkafka application kept a map of offsets, and lost its only partition. 19 commits failed in 10 s.
With other clients, or with a partition left, each such commit took the new owner's offset back.

**Cause.** We saw three answers: refuse, store, or confirm what was never stored. But the map's entry for a lost partition never changes, and it *was* stored.

**Fix.** A member's repeat of its last commit for a lost partition is confirmed and has no second effect, like a producer's retry. So is a commit of the very offset that is stored. That holds for every client.
The coordinator remembers the last four members to commit for each partition. What a member does repeat is stored with it, for up to 1,024 partitions, so the next coordinator knows.

At first that held only while another member had the partition. Independent testing of the fix made a repeat between two cooperative rounds, when it is nobody's, and the next owner read 990 events again.

**Not taken.** Confirming every lower offset needs no memory, but would confirm a deliberate rewind and drop it. Storing every member's last commits would write each member again in every rebalance.

**Tests.** `TestAStandbyThatCommitsAllThatItHasReadIsNotRefused` and `TestARepeatedCommitForALostPartitionIsConfirmedAndUndoesNothing`. By hand, a stock librdkafka 2.16 standby had no failure in 30 s, and 300 reads all gave the owner's offset.

**Cost.** Every member's commit reads its assignment. A coordinator keeps 100 to 300 bytes more for each partition, which no limit counts. After a repeat, OffsetFetch gives the owner's later offset.

**What is left.** An offset that the member had not committed before it lost the partition, or a first repeat that meets a new coordinator. A late worker and a map that is never cleared send the same bytes then.
To refuse the first is to fail the second for good, so the old rule stays for these: a librdkafka standby is refused, and others are taken, now only once.

**What the second fix broke.** Independent testing of it found that a repeat was also dropped for a topic that the group does not subscribe to, whose partitions are always nobody's. Those commits are stored again: `TestARepeatedCommitForATopicThatNobodySubscribesToIsStored`.
