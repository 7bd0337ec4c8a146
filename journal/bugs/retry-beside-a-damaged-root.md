# A retry timed out for as long as its table's root was damaged (narrowed)

**How it showed.** With a table's root damaged in the catalog, new batches were acknowledged, but a retry of a stored one got REQUEST_TIMED_OUT every time. A producer that lost one reply was stuck until `tarn repair`.

**Cause.** A retry is [compared with the stored events](k1-false-retries.md), and none is served while nobody can tell which were deleted.

**Fix.** The reader says when damage is the reason (`read.ErrDamagedStarts`). The batch's [fingerprint](used-numbers.md) then decides, as it does for events that are gone.

**Test.** `TestARetryIsJudgedByItsFingerprintWhileItsTablesRootIsDamaged`.

**Cost.** Meanwhile other events pass for a retry once in two billion, and a writer can [test a guess](a-writer-can-test-a-guess.md) by forging a fingerprint.

**Still open.** A batch from before level 3 has no fingerprint, and its numbers alone could acknowledge other events (`TestBelowLevelThreeARetryIsAnsweredWhileItsTablesRootIsDamaged`).
Letting the comparison read the lane's entries without the table's starts was not tried.
