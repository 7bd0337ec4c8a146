# X12: two leaks of names

**a. How it showed.** With Read on one group, a user spelled out all topics' names: the group's epoch rose by one more if a pattern matched a hidden topic.

**Cause and fix.** Any change in the list of topics that are barred to a member raised the epoch. Now only a topic that the member gains or loses does.
All members are vetted before new targets are made, so a hidden topic's creation raises nothing either. Just after a change of coordinator, a member's rights
are unknown, so a new topic that only such members read waits for a heartbeat of theirs.

The list of barred topics also counted towards a group's size, which a user near the limit on groups can measure to the byte. It is no longer
charged for, and so is cut at 1 KiB; beyond that the member's rights are asked.

**b. How it showed.** A user saw the fields of a forbidden subject, by referring to a subject that refers to it.

**Cause and fix.** Only direct references were checked. Now all that a schema needs are (`Draft.MayUse`).

**Tests.** `TestAnEpochTellsNothingOfHiddenTopics`, `TestANewCoordinatorWaitsForAMembersRightsBeforeANewTopicCounts`, `TestAGroupsSizeTellsNothingOfHiddenTopics`,
`TestAMemberIsBarredFromMoreTopicsThanItLists`, `TestATopicsACLsGuardItsSchemas`.

**Cost.** A producer needs the right to read indirect references too, as a consumer always did.
A member with more barred topics than its list holds may be made the target of one by a new coordinator, until its first heartbeat there: if another member reads that topic, or the coordinator is of an earlier release.
