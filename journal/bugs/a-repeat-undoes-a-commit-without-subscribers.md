# A repeated commit took an offset back while its topic had no subscriber

**How it showed.** Independent testing of the clients found it, with stock librdkafka under both protocols. A member that commits all that it has read dropped a topic. Another took it, committed 1000 and restarted. Meanwhile the first one's repeat of 10 was stored.

**Cause.** [An earlier fix](../repeated-commits.md) took a topic without subscribers for one that never had an owner.

**Fix.** With each member's last commit the coordinator remembers whether the group was reading the topic. A repeat is passed over if that held for it or for a later commit, or if the roster has it as a repeat already.
Undoing the earlier fix would have dropped commits for topics that the group never read.

**Test.** `TestARepeatForALostPartitionUndoesNothingWhileItsTopicHasNoSubscriber` fails without the fix.

**Cost.** One flag for each remembered commit, in memory. As before, a first repeat that meets a new coordinator passes for a new offset.
