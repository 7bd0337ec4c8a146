# `tarn restore --upgrade` was ignored if a restore already waited

Found by an independent tester of the operator's tools.

**How it showed.** A level 1 cluster was restored, and then restored again with `--upgrade`. That printed the first account again, and two acknowledged events got offset 0.

**Cause.** A waiting restore was done anew only for `--from`.

**Fix.** It is done anew for `--upgrade` too, unless it has the newest level. The flag is refused beside `--accept` and `--release-segments`.

**Test.** `TestARestoreThatWaitsAtLevelOneIsDoneAgainForAnUpgrade` fails without it.

**Cost.** None.
