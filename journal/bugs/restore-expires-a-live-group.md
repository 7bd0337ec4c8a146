# After a restore, a group that had had members all along was deleted as idle

**How it showed.** An independent tester of the operator's tools found it. A group had a member on a quiet topic, and had committed nothing for longer than `--group-retention`.
After a restore its offsets were there, and 85 s later they were gone. A consumer that started then would skip what had been produced meanwhile.

**Cause.** A restore leaves the members behind, and kept the time of the group's last write. Heartbeats write nothing. A restore also moves that clock on by two minutes, which every group lost.

**Fix.** A restored group is dated at the restore.

**Cost.** A group that really was idle stays for up to one more retention period.

**Test.** `TestARestoredGroupHasAllItsRetentionBeforeIt`, in `internal/recovery/restore`.
