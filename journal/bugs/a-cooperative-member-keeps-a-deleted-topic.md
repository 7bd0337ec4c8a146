# A cooperative member carried its offset over to a namesake

**How it showed.** Independent testing of [an earlier fix](a-commit-lands-in-a-namesake.md) found it. A `cooperative-sticky` librdkafka member ran through the deletion and creation of its topic, and committed 100 for the new one.

**Cause.** A cooperative member keeps its partitions through a rebalance, and they go by name.

**Fix.** The coordinator takes all newer topics out of the assignment of a member that joined with a deleted one. The client lets go, and asks for a second round, as the protocol has it. Until then its commits for them are refused.
Taking out only the namesake would not do: with its old frontier, the member's next new topic would pass for one too. Other assignors' assignments are not edited, since Kafka Streams checks its own against data that Tarn cannot read.

An application may keep the old offset by itself. A member's repeat of what it committed for the deleted topic is refused while it is beyond the new partition's end.

**Tests.** `TestACooperativeMemberCommitsNoOldOffsetForANamesake` and `TestAnIncrementalMemberThatHasLetGoCommitsNoOldOffsetForANamesake`.
By hand, cooperative groups of two stock members, of librdkafka 2.16 and of Java 4.4, each read all 1,200 events of the new topic.

**Cost.** One more round. What a member read of the new topic before it, it reads again: the Java group got those events twice.

**What is left.** Once the new topic is as long, the old offset is the same request as that of a member which has read so far. Any broker serves fetches, so the coordinator cannot know. Nor does a new coordinator know the old commits.
`TestAnApplicationCommitsNoOldOffsetForANamesakeThatIsAsLong` is expected to fail.
