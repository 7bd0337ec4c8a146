# A flipped bit in a member's position skipped writes, or applied one twice

**How it showed.** A member was killed with four writes in its log that its database lacked, and the number of its last applied entry was raised by two. It passed every check.
Two acknowledged writes were gone, and the other two had other revisions. Lowered by one, the number passed too. It matters when all members restart, since each of the freshest then goes on from its own disk.

**Cause.** etcd stores that number without a checksum. The digest bounds it only from below, and named the entry before the last write.

**Fix.** The digest names the write itself, so a lower number is damage. And a member that keeps its disk goes back to the entry that may have written its newest record (`replay.go`).
The entries after that have changed no record, or were never applied, so applying them is right in both cases. It does not go back past an alarm or a change of members.

**Tests.** `TestADatabaseWhosePositionHasRisenSkipsNoWrite` and `TestADatabaseWhosePositionHasFallenBelowItsLastWriteIsDamaged` fail without it. `TestOnlyEntriesAfterTheNewestRecordAreAppliedAgain`.

**Cost.** A few entries more to apply at such a start, and a fifth private field of etcd's. The digest's format is the same.

**Still open.** A number that has risen past an entry which looks like the newest record's own, such as a second put of the same value, is believed up to that entry, and so it is past an alarm or a member's start:
`TestAPositionThatHasRisenPastATwinOfTheLastWriteSkipsNoWrite`. So is a number that has fallen by one in a database that an earlier release wrote last: `TestAnEarlierReleasesDatabaseWhosePositionHasFallenByOneIsDamaged`.
The members' comparison of hashes is then the only guard.

Both have one cause. An earlier release's digest names some entry before its last write, and nothing says which release wrote a digest. So going back to the digest's entry, which would close the first,
could apply writes twice on a sound disk, and calling the difference damage would refuse one. A digest that says so needs a new version, which `ea5e78b` takes for damage in every copy that it is given.
Members have no format level to wait for. It takes one release that reads the new version, and a later one that writes it. These were reasoned, and not built.
