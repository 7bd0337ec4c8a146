# A restore from a file applies an old retention before the operator can repeat a change

The bug is open, and no fix has been tried.

**Found by** independent testing of retention, in [brokers' expiry](retention-waits-for-the-table.md). That was undone, but compactors have the same race.

**How it shows.** A retention of 20 s is raised to for ever after the backup. After the restore all ten events can be read, and the change is refused, since the cluster is read-only.
Repeated 30 s after `--accept`, it came too late for all ten, in two runs of two. With the compactors stopped until then, all ten stayed. That was run once.

**Cause.** Accepting frees the settings and expiry at the same moment.

**What could fix it.** A retention could be raised while the cluster is read-only. Or, after a restore that lost settings, nothing could expire until `--release-segments`.

**Test.** `TestARaisedRetentionCanBeRepeatedAfterARestoreFromAFile` is expected to fail.
