# A member could commit for a partition that it had lost

**How it showed.** Independent testing of the clients found it, with librdkafka and both group protocols. A worker ended after a rebalance, and its commit took the new owner's offset from 80 back to 10.

**Cause.** As in Kafka, only the commit's generation or epoch was checked.

**Fix.** A partition that another member holds, and this one does not, is refused. The rest of the commit is taken. A classic group's assignments are read as the consumer protocol has them.
A partition that nobody holds is taken, since a cooperative member commits for one after it has left its assignment. While partitions move it may not go back, for its last owner may just have left.

The code is `REBALANCE_IN_PROGRESS`, or `STALE_MEMBER_EPOCH` with KIP-848. `ILLEGAL_GENERATION` would make clients drop all their partitions.

**One exception.** By its source, kafka-go commits the event in hand in the next generation, and a refusal fails `ReadMessage`. So it may still move a lost partition forward, and never back.

**Tests.** Those of `stream/group/holder_test.go`.

**Cost.** Each commit reads its member's assignment. An application that commits for lost partitions now gets an error where Kafka gives none.
One that never forgets them gets it at each commit, and Java's classic consumer then joins again.
