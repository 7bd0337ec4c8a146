# DuckDB sent requests to Amazon instead of the store

**How it showed.** Under faults, a new session's query failed on `https://tarn.s3.amazonaws.com/...`. On a machine that can reach it, that request names the bucket and an object to a stranger.

**Cause.** Not the store's errors: 503, 403, 400, 404 and resets, one query at a time, never sent DuckDB 1.5.5 elsewhere. But faults make a load slow, so a commit comes between the transaction's start and the answer.
DuckDB then follows the `metadata-log` to the schema of that moment, before it has taken the store's address from the answer. `BEGIN`, a commit and a first query show it every time.

DuckDB 1.4.4 did so on its first query of `live`, with no fault. It applies a table's settings only below the word `metadata` in the metadata's path, and in `live` that is the file's own name.

**Fix.** DuckDB gets no `metadata-log`. It still reads the snapshot of its transaction's start, with the newest columns. Before 1.5 it also gets `storage-credentials` for the table's whole folder.

**Tests.** `TestDuckDBsFirstQueryFindsTheStoreThoughACommitCameAfterItBegan`, `TestEachDuckDBGetsOnlyWhatItCanRead`. 1.4.4 and 1.5.2 were tried by hand.

**Cost.** None known.
