# An erasure trusted a query that could not see every event

**How it showed.** Independent testing as a new user, and from public reports, and a review of the design found it. `tarn erase --where` gave a receipt and left the events whose address was in another letter case,
in a value that did not fit its column, or in an open transaction. `account = 9007199254740993` on a double chose the event of the account before it.

**Cause.** The command took the rows of a query on `live` for the whole truth, and dropped the query's warnings.

**Fix.** It first waits until each earlier event of a transaction is committed, or aborted and folded: `read_uncommitted` gets an aborted one until then. `query.Engine.Select` then tells exact matches from rows that it cannot judge,
which are counted and fail the command. [The decision](../erasure-is-exact.md) has the rules, and what was not chosen.

The first version let any written cast excuse those that DuckDB adds, so `customer = 17 AND day::DATE > …` took `017`. A tester of the fix found that. Each cast is now judged alone.

**Cost.** The wait lasts as long as the oldest open transaction, and after an abort until the next fold. The query also reads the row groups that have anything in `_kafka_extra` or `_kafka_value`, whatever its filters could skip.
Once, on four cores, 300,000 rows without either took 0.3 s.

**Tests.** `TestAnErasuresConditionTakesExactMatchesAndCountsWhatItCannotJudge` and `TestAnErasuresQueryWaitsForTheTransactionsBeforeIt`.
