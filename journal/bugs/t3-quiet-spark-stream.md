# T3. A Spark stream that had read everything died when its topic was quiet for a grace period

**How it showed.** "Cannot load current offset at snapshot …, the snapshot was expired or removed", and the same after a restart from its checkpoint.

**Cause.** Spark keeps its place at the last `append`, and does not move it onto a `replace` or a `delete`. A quiet topic's last append is followed by a merge, and so expires.

**Fix.** A commit that would end in another kind of snapshot gets an empty `append` after it (`draft.changes`). The current snapshot never expires.
Keeping the last real append instead would have kept expired files for ever.

**Test.** `TestAStreamThatHasReadEverythingKeepsItsPlaceInAQuietTable`. `TestSnapshotsTellWhatBecameOfTheRows` now looks for the kind one snapshot earlier, and checks rows and holes in both.

Stock DuckDB, PyIceberg, Spark, Trino, Polars and ClickHouse read a table that had wholly expired, and so ends in an empty append, as empty.
Stock Spark also kept its place through the expiry of every row, and through two restarts from its checkpoint. A stream that is *stopped* while the table is merged or
expires must still be back within the grace period.

**Cost.** One more snapshot and one more PUT in a commit that merges or expires and appends nothing.
