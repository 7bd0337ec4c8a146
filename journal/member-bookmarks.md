# A member's database holds its own position, with a checksum

**Status:** stands.

**The bug that led to it.** A flipped bit in a member's position skipped writes, or applied one twice.

**How it showed.** A member was killed with four writes in its log that its database lacked, and the number of its last applied entry was raised by two. It passed every check.
Two acknowledged writes were gone, and the other two had other revisions. Lowered by one, the number passed too. It matters when all members restart, since each of the freshest then goes on from its own disk.

**Cause.** etcd stores that number without a checksum. The digest bounds it only from below, and named the entry before the last write.

**Fix.** The digest names the write itself, so a lower number is damage. And a member that keeps its disk goes back to the entry that may have written its newest record (`replay.go`).
The entries after that have changed no record, or were never applied, so applying them is right in both cases. It does not go back past an alarm or a change of members.

**Tests.** `TestADatabaseWhosePositionHasRisenSkipsNoWrite` and `TestADatabaseWhosePositionHasFallenBelowItsLastWriteIsDamaged` fail without it. `TestOnlyEntriesAfterTheNewestRecordAreAppliedAgain`.

**Cost.** A few entries more to apply at such a start, and a fifth private field of etcd's. The digest's format is the same.

## Past a twin or an alarm

**How it showed.** A number that had risen past an entry which looks like the newest record's own, such as a second put of the same value, was believed up to that entry. So it was past an alarm or a member's start.

**Cause.** The digest of an earlier release names some entry before its last write, and nothing says which release wrote a digest. A new version of it would be damage to `ea5e78b`, and members have no format level to wait for.

**Fix.** Each transaction of the database ends with a [bookmark](../docs/internals/formats/member.md#the-bookmark): the position again, with a checksum, in a bucket where earlier releases accept any key. Those leave it behind as they go on, so it also
sums up the state at that position. While that is unchanged, going on from the bookmark is right whoever wrote last.

Without a bookmark, a number that has fallen is now damage if the log shows it: an applied entry may have written the record before the newest, none the newest, and a later one may.

**Tests.** `TestAPositionThatHasRisenPastATwinOfTheLastWriteSkipsNoWrite`, `TestAPositionThatHasRisenPastAnAlarmSkipsNoWrite` and `TestAnEarlierReleasesDatabaseWhosePositionHasFallenByOneIsDamaged` fail without it.
`TestABookmarkThatWasLeftBehindAppliesNoWriteTwice`, `TestAPositionHasFallenOnlyIfTheLogShowsThatItsNewestRecordCameLater`.

At first a bookmark that was left behind could take the position back past a later digest of `ea5e78b`, so that one more kill made a sound disk look damaged. That showed when members were killed again and again,
and started on any of the three releases. Such a bookmark is ignored: `TestABookmarkThatWasLeftBehindTakesNoPositionBackPastTheDigest`.

**Cost.** A new key at every format level, which no earlier release reads. One more small put in each transaction, and a sixth private field of etcd's. A sound disk without a bookmark counts as lost
if nothing was written since etcd's last snapshot, a twin of the write before the last was refused since, and a twin of the last is in the log but not yet applied.

## Past a twin, without a bookmark

**How it showed.** A disk that an earlier release wrote last has no bookmark, so there a number that had risen past a twin was still believed up to that twin. The twins that Tarn writes most are stamps.

**Fix.** The database still has its keys as they were before the newest write. A start judges the conditions of the earlier twins against those, as etcd would (`twin.go`).
The first since the write before that passes has written the record, and the member goes on from there. On a sound disk that is the entry which did write it, or a later one that changed nothing.

**Tests.** `TestAnEarlierReleasesPositionThatHasRisenPastATwinSkipsNoWrite`, which is gone now, failed without it. So does `TestAStartFindsTheTwinThatWasApplied`, which holds each kind of condition against a real etcd's verdict.

**Cost.** One more pass over the records, at a start of all members, on a disk without a bookmark whose log has a twin.

## Past an alarm or a member's start, without a bookmark

**Fix.** A member's start decides no write, so it is applied again like any entry that changed nothing. So are the alarms of a full catalog, if the database has every one that may have stood where the member goes back to.
Each entry then meets at least the alarms that it met before, and an alarm only refuses. That covers a number which has risen past the raising of an alarm, or past the lifting of one that the database still has.

**Tests.** `TestAnEarlierReleasesPositionThatHasRisenPastAnAlarmSkipsNoWrite` and `TestAnEarlierReleasesPositionThatHasRisenPastAMembersStartSkipsNoWrite` fail without it.
`TestNoWriteThatAnAlarmMayHaveRefusedIsAppliedWithoutIt` has the logs in which going back would harm a sound disk.

**Cost.** A few entries more to apply at such a start.

## A disk without a bookmark

That is one which an earlier release wrote last, or this one in the moment between opening it and guarding it. The members' comparison of hashes is still the only guard if the number has risen past:

- the lifting of an alarm that the database does not have, unless the log shows that it did not stand at the newest write: `TestAnEarlierReleasesPositionThatHasRisenPastAnAlarmThatWasNotThereSkipsNoWrite`.
  A sound disk has the same bytes if that alarm had stood since before the log, and had refused the writes in between;
- a twin of the newest write, and before that a twin of the write before;
- a twin, if the true write has a lease or is from before the log, an alarm stands, or the catalog is compacted up to its last two writes.

No rule that looks at one disk can be right for all of them. Let the log's only entry put a value, the newest record have that value, and the position say that the entry was applied. Either it was, or an entry from before the log wrote the record and
the position has risen by one. `0abc5be` leaves the same bytes in both cases, and the first must not apply the entry, while the second must. Swapping the two gives the same for a position that has fallen.

Several disks could tell: each member could apply its own log up to a common entry, and compare revisions with the others before any serves. That was not built. It is a new step in every start of all members,
which earlier releases would not take part in, and with only two disks it cannot say which is wrong. Nor would it help a single member.

**So such a disk is refused.** A member with one takes a copy from a member that runs, as in any rolling restart, and never starts from it by itself. A single member has nobody to copy from, and needs
`--trust-old-disk` once; the risk above is then the operator's, for that start. The search for twins (134 lines that judged etcd's conditions again) went with this, and so did the test of the alarm that was not there.
`TestASingleMemberRefusesADiskWithoutABookmark` has both scenes.

Refusing made it matter that this release never leaves such a disk. A new address changed the members in the database before etcd had rewritten the bookmark, so now both are written together.
One moment is left, which was argued and not run: after a member has taken a leader's snapshot and before its guard is back. If all die then, it copies from that leader.
