# Open: DuckDB with its defaults hangs once its lent keys have expired

**How it shows.** On a secured cluster, a session reads `live`, waits for longer than `--engine-key-life`, and reads `tables`. That query does not return.

**Cause.** DuckDB 1.5.5 keeps the keys of every earlier transaction, may sign with expired ones, and then blocks in its own renewal. See [store-access](store-access.md).

**Why it is open.** Nothing that the catalog sends decides which keys it uses. Keys that never expire would cure it, and would let a dismissed reader go on for ever.
[The snippet](../docs/security-http.md#duckdb) turns the hang into an error, and says how to go on.

**Test.** `TestDuckDBWithItsDefaultsQueriesAgainAfterItsKeysHaveExpired`, expected to fail.
