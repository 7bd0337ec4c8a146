# Backups that were lost were not made again for minutes

**Found by** independent testing of the operator's tools, twice in two.

**How it showed.** `backups/` was emptied under a busy cluster, and the catalog was lost a minute later. The restore found no backup, so none of 75 events came back.

**Cause.** The transcript's cursor vouches for images that are gone, so new ones hold only changes. The next backup was up to five minutes away.

**Fix.** While the transcript moves, the node that takes backups lists them every ten seconds, and takes one if no whole image is left. To begin the transcript afresh would have read the whole catalog into memory.

**Cost.** One listing of `backups/` every ten seconds for the whole cluster, and none while it is idle.

**Left.** An idle cluster still looks only every five minutes, and `tarn check` does not report the lack.

**Test.** `TestABusyClusterSoonReplacesBackupsThatAreLost`.
