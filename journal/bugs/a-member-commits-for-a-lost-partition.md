# A member could commit for a partition that it had lost (narrowed)

**How it showed.** Independent testing of the clients found it, with librdkafka and both group protocols. A worker ended after a rebalance, and its commit took the new owner's offset from 80 back to 10.

**Cause.** As in Kafka, only the commit's generation or epoch was checked.

**Fix.** A partition that another member holds, and this one does not, is refused. The rest of the commit is taken. A classic group's assignments are read as the consumer protocol has them.
A partition that nobody holds is taken, since a cooperative member commits for one after it has left its assignment. While partitions move it may not go back, for its last owner may just have left.

The code is `REBALANCE_IN_PROGRESS`, or `STALE_MEMBER_EPOCH` with KIP-848. `ILLEGAL_GENERATION` would make clients drop all their partitions.

**Undone for all but librdkafka.** At first this held for every client. Independent testing of the fix ran Java consumers that commit a map of offsets and never clear it, as a well-known book shows.
With `commitAsync` the group rebalanced 12 times in 40 s, and with `commitSync` the application ended. Java throws at any other code too, or repeats the commit until it times out.
To acknowledge the commit and not store it would be a wrong answer as well. So all three answers break a promise, and Kafka's is the one that applications were written for.
By its source kafka-go fails a read at such a refusal, and KafkaJS joins again. The other clients were not tried.
librdkafka's Python binding raised at such a map too. So a commit that also has one of its member's own partitions is now taken whole.

**Tests.** Those of `stream/group/holder_test.go`.

**Cost.** Each of librdkafka's commits reads its member's assignment, and one for a lost partition gets an error where Kafka gives none.

**What is left.** Independent testing of the narrower rule ran such a map in a Python member that had become a standby. It has no partition of its own to name, so each commit failed: 19 in 10 s.
That has [its own fix](../repeated-commits.md).
