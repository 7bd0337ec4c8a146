# Open: DuckDB with its defaults hangs once its lent keys have expired

**How it shows.** On a secured cluster, a session reads `live`, waits for longer than `--engine-key-life`, and reads `tables`. That query does not return.

**Cause.** DuckDB 1.5.5 keeps the keys of every earlier transaction, may sign with expired ones, and then blocks in its own renewal. See [store-access](../store-access.md).

A stack of the hung process shows where. The renewal itself succeeds. DuckDB then opens the manifest list a second time, and waits for a lock in `CachedFileHandle` that its first try still holds.

**Why it is open.** By its source, none of what the catalog sends helps:

| Idea | Why not |
|---|---|
| Make the new keys replace the old | A secret's name has the transaction's number, and only a write or a rollback drops it |
| Make the new keys win, with `storage-credentials` | The longest scope wins, and then the least name. Old and new loads name the same files, so the scopes tie |
| Refuse the renewal, to get an error | It is the same request as any load |
| Have it renew on an earlier request, through the `metadata-log` | In a new session that request [goes to Amazon](duckdb-turns-to-amazon.md) |

Keys that never expire would cure it, and would let a dismissed reader go on for ever.
[The snippet](../../docs/use/tables-secured.md#duckdb) turns the hang into an error, and says how to go on.

**Test.** `TestDuckDBWithItsDefaultsQueriesAgainAfterItsKeysHaveExpired`, expected to fail.
