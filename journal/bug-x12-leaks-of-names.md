# X12: two leaks of names

**a. How it showed.** With Read on one group, a user spelled out all topics' names: the group's epoch rose by one more if a pattern matched a hidden topic.

**Cause and fix.** Any change in the list of topics that are barred to a member raised the epoch. Now only a topic that the member gains or loses does.
All members are vetted before new targets are made, so a hidden topic's creation raises nothing either. Just after a change of coordinator, a member's rights
are unknown, so a new topic that only such members read waits for a heartbeat of theirs.

**b. How it showed.** A user saw the fields of a forbidden subject, by referring to a subject that refers to it.

**Cause and fix.** Only direct references were checked. Now all that a schema needs are (`Draft.MayUse`).

**Tests.** `TestAnEpochTellsNothingOfHiddenTopics`, `TestANewCoordinatorWaitsForAMembersRightsBeforeANewTopicCounts`, `TestATopicsACLsGuardItsSchemas`.

**Cost.** A producer needs the right to read indirect references too, as a consumer always did.
