# A static member that restarted in a cooperative rebalance left partitions with no owner

**How it showed.** The independent check of the promises found it, with librdkafka. The member was killed in its revoke callback. The group stayed `Stable`, and nobody read two of its four partitions.

**Cause.** The second round begins when the member that gave partitions up joins again. Its next process had nothing to give up, and a static member's restart causes no rebalance.

**Fix.** A restart does rebalance if the old process had joined with a partition that is now in nobody's assignment.

**Test.** `TestAStaticMemberThatRestartsBetweenTwoCooperativeRoundsBeginsTheSecond`. The script that found it passes.

**Cost.** Such a restart reads all of the group's assignments.
