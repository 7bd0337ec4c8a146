# A member's last commit for a deleted topic was stored for its namesake

**How it showed.** The independent check of the promises found it, with no fault. A librdkafka member had read 100 events. The topic was deleted and made again, and the member was closed, which commits.
The group then skipped the new topic's first 100 events.

**Cause.** A commit names its topic, and the name was resolved against the present topics.

**Fix.** Cells are never used twice, so the first free one dates a set of topics. A member now has that `Frontier`, from its assignment or, with KIP-848, its join.
Its commit for a newer topic that it subscribes to is refused, until it has been given the partition.
A classic client may never notice the change, so its next heartbeat or commit begins a rebalance. Storing every assigned topic's id would do the same at many times the size.

**Tests.** `TestAClassicMemberCommitsForATopicThatWasMadeAgainOnlyAfterARebalance` and `TestAnIncrementalMemberCommitsForATopicThatWasMadeAgainOnlyOnceItIsGivenThat`. The script that found it passes with both protocols.

**Cost.** A stored field, a read of the topics in each rebalance, and that one more rebalance. A classic Java consumer's `commitSync` throws `RebalanceInProgressException` when its topic is made again.

**A regression.** Independent testing of this fix found a healthy Java KIP-848 member whose every commit failed. It had joined before its topic was made,
and went on naming partitions that it had passed to a second member. Its frontier never moves, so those passed for a namesake's.
Now such a member is refused only while it holds a deleted topic and nothing of the new one, which ends when it lets go.
After that, an old offset that its application keeps is taken, as for any lost partition. Test: `TestAnIncrementalMemberThatIsOlderThanItsTopicCommitsAllThatItHasRead`.
That was [narrowed later](a-cooperative-member-keeps-a-deleted-topic.md).

**What is left.** A client that keeps its old position in memory reads the new topic from there, and no commit is involved. A consumer outside a group has no frontier.

The same testing found that a cooperative librdkafka member keeps its partition, and so its old offset, through the rebalance. Its next commit is taken.
Holding its frontier back would refuse for good a member that never lets go, so it is now [made to](a-cooperative-member-keeps-a-deleted-topic.md).
