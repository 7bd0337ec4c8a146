# A flipped bit in a member's position skipped writes, or applied one twice

**How it showed.** A member was killed with four writes in its log that its database lacked, and the number of its last applied entry was raised by two. It passed every check.
Two acknowledged writes were gone, and the other two had other revisions. Lowered by one, the number passed too. It matters when all members restart, since each of the freshest then goes on from its own disk.

**Cause.** etcd stores that number without a checksum. The digest bounds it only from below, and named the entry before the last write.

**Fix.** The digest names the write itself, so a lower number is damage. And a member that keeps its disk goes back to the entry that may have written its newest record (`replay.go`).
The entries after that have changed no record, or were never applied, so applying them is right in both cases. It does not go back past an alarm or a change of members.

**Tests.** `TestADatabaseWhosePositionHasRisenSkipsNoWrite` and `TestADatabaseWhosePositionHasFallenBelowItsLastWriteIsDamaged` fail without it. `TestOnlyEntriesAfterTheNewestRecordAreAppliedAgain`.

**Cost.** A few entries more to apply at such a start, and a fifth private field of etcd's. The digest's format is the same.

**What is left.** A number that has risen past an entry which looks like the newest record's own, such as a second put of the same value, is believed up to that entry.
The members' comparison of hashes is then the only guard. So it is for a number that falls by one in a database that an earlier release wrote last.
