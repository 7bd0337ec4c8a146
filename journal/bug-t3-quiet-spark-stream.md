# T3. A Spark stream that had read everything died when its topic was quiet for a grace period

**How it showed.** "Cannot load current offset at snapshot …, the snapshot was expired or removed", and the same after a restart from its checkpoint.

**Cause.** Spark keeps its place at the last `append`, and does not move it onto a `replace` or a `delete`. A quiet topic's last append is followed by a merge, and so expires.

**Fix.** A commit that would end in another kind of snapshot gets an empty `append` after it (`draft.changes`). The current snapshot never expires.
Keeping the last real append instead would have kept expired files for ever.

**Test.** `TestAStreamThatHasReadEverythingKeepsItsPlaceInAQuietTable`. `TestSnapshotsTellWhatBecameOfTheRows` now looks for the kind one snapshot earlier, and checks rows and holes in both.

**Cost.** One more snapshot and one more PUT in a commit that merges or expires and appends nothing.
