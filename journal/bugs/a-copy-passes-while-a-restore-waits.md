# A node that started on a copy while a restore waited acknowledged events into the copy

**How it showed.** An independent tester of restores found it. The bucket was copied after `tarn restore`, and one broker was started on the copy. After `--accept` that broker committed segments that only the copy had,
and 300 of 1,500 acknowledged events could not be read. In another run the copy took the bucket's place.

**Cause.** A node that started read-only asked for no mark, and counted as [vouched for](a-copy-beside-a-node-that-cannot-mark.md). A restored catalog named no mark, so any copy passed until some node had made one.

**Fix.** Accepting stores a mark that nothing else makes, and names it in the commit that lifts the seal. So the bucket that `--accept` ran against wins. A node that starts read-only commits no object and stores no image
until it has found a named mark in its own bucket. Having those nodes merely take over would have let the copy win the race.

**Cost.** Six more small objects at an acceptance. A node that has waited for it may make one mark before its first commit. No format changes, and it works from level 2.

**A second try.** An `--accept` that fails between its mark and its commit leaves that mark, and another tester showed that a copy from before the next try then passed. Each try now takes a mark that its bucket lacks
(`TestACopyFromBetweenTwoTriesToAcceptIsRefused`). There are only as many as the restore made writes, and then the last is used again.

**Test.** `TestANodeThatStartsOnACopyWhileARestoreWaitsCommitsNothingIntoIt`, in `internal/recovery/restore`.
