# V1, P3: one member's damaged byte spread to all, and to the backup

**How it showed.** One byte of a topic's record was changed in one member's database. After a rolling restart all three had it, in 3 of 6 trials. No broker could start, and a restore failed on the same byte.

**Cause.** A restarting member copied a random donor, and nothing checked what was on the donor's disk. A backup was read from a member in the same way.

**Fix.** `2c366c1` had made it: see [member-damage.md](../member-damage.md). A copy is verified as it is given and as it is taken. Every record is checked as etcd reads it, and a member
exits before it answers from a wrong one. Backups are made of those answers, so the byte cannot reach them from a member of this release.
Against any other etcd, a backup checks each value's own checksum before it is stored.

The first case was played again from outside, on `2c366c1`: one disk damaged, and members restarted in turn. Nothing was lost, and nothing spread.

**Tests.** `TestARollingRestartNeverSpreadsDamage`, `TestALeaderNeverAnswersFromADamagedRecord`, `TestADamagedSnapshotIsRefused` and `TestNoFlippedBitChangesADatabaseUnnoticed`, in `internal/node/catalog`.
`TestAValueThatRotsIsNotCopiedAndItsSoundCopyIsKept` in `internal/recovery/backup`.

**Cost.** About 6% more processor time in the members, and a restart of 6 s in place of 4 at 0.5 GB. The figures are in the entry above.
