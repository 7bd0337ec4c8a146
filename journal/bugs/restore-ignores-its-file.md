# `tarn restore --from FILE` ignored the file if a restore already waited

**How it showed.** By reading. An operator who saw from the account that something was missing, and ran the restore again with a newer backup, got the old account and exit status 0.

**Cause.** A waiting restore ended the command before the file was looked at.

**Fix.** With a file, the restore is done anew.

**Test.** `TestABackupThatIsGivenIsUsedThoughARestoreWaits`.

**Cost.** It takes another epoch.
