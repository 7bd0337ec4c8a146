# A backup between a restore and its acceptance hid the earlier epoch from the next restore

Found by an independent tester of the operator's tools, while reading.

**How it showed.** A restore waited to be accepted, and `tarn backup` ran, as it may from a timer. `tarn restore --from FILE` then ignored the file without a word, and restored
the waiting epoch again. A restore into another catalog would have begun there too, so `--upgrade` could no longer have skipped the lost offsets.

**Cause.** A restore uses only the images of the last epoch that has any. Nodes write none before the acceptance for that reason, but the command did.

**Fix.** `backup.Save` refuses while the cluster is read-only. The acceptance stores its backup by another function.

**Cost.** `tarn backup` fails until the restore is accepted. The catalog has nothing then that the bucket lacks.

**Test.** `TestABackupWhileARestoreWaitsHidesNothingFromTheNext`, in `internal/recovery/restore`.

**An acceptance that fails halfway** has stored its backup, and so has ended the earlier epoch too. Another tester found that `--from` was then ignored without a word.
It has to be ignored, since nobody can tell that the acceptance failed, but the account now says so: `TestABackupOfAnEarlierEpochIsNotPassedOverInSilence`.
