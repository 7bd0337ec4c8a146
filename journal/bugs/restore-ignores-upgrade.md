# `tarn restore --upgrade` was ignored if a restore already waited

Found by an independent tester of the operator's tools.

**How it showed.** A level 1 cluster was restored, and then restored again with `--upgrade`. That printed the first account again, and two acknowledged events got offset 0.

**Cause.** A waiting restore was done anew only for `--from`.

**Fix.** It is done anew for `--upgrade` too, unless it has the newest level. The flag is refused beside `--accept` and `--release-segments`.

A tester of this fix found that it replaced a restore from a file with one that lacked the file's topics. A restore now notes in the bucket that it was given a file, and `--upgrade` alone is then refused.
Storing the file there instead would have made a wrong file impossible to take back.

**Tests.** `TestARestoreThatWaitsAtLevelOneIsDoneAgainForAnUpgrade` and `TestARestoreFromAFileIsNotDoneAgainWithoutIt` fail without it.

**Cost.** One empty object for a restore from a file. One that an earlier release made has none, so its `--from` must be repeated unasked.
