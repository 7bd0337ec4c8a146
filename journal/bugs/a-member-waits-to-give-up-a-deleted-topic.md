# A KIP-848 member got no new partition for five minutes after a topic's deletion

**How it showed.** The independent check of the promises found it. A topic was made and deleted 60 times beside 48 librdkafka groups, and 11 to 18 of them read its last namesake five minutes late.

**Cause.** A member was given the topic, which was gone before it could look the id up. It never took the partitions, so it never said that it had let them go, and the coordinator waited for that.

**Fix.** A deleted topic's partitions are taken back at once from a member that has never said that it holds any of them.
One that has must still let go first, or [its last commit could pass for the namesake's](a-commit-lands-in-a-namesake.md).

**Test.** `TestAMemberThatNeverTookADeletedTopicGetsItsNamesake`. In the script that found it, all 48 groups had the event within 3 s.

**Cost.** Nothing is stored. A new coordinator asks a revoking member what it holds, as before.
