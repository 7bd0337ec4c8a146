# Q8. `tarn sql` ran some statements, printed nothing and exited 0

**How it showed.** With a file that begins with a byte order mark, and with `INSERT … RETURNING`.

**Cause.** A pattern on the first word decided whether a statement has rows, and the rows of all others were thrown away.

**Fix.** Every statement's result is read. Only DuckDB's receipt is dropped: a lone `Count` or `Success`, of a statement with no `RETURNING`. A byte order mark and spaces of no width count as space.

**Test.** `TestEveryStatementThatHasRowsPrintsThem`. **Cost.** None.

**What the fix broke.** The rows of `RETURNING` were left to the Go driver. A UUID came out as raw bytes, and a list or a decimal failed the script after the change was made.
DuckDB now renders those of `INSERT`, `UPDATE` and `DELETE`, as it does a query's. Test: `TestValuesArePrintedAsTheirTypesAsk`.
It takes no `MERGE`, `CALL` or `EXECUTE` inside a query, so those still printed raw values. `CALL f()` now runs as `FROM f()`, and `EXECUTE` prepares a rendered copy of its statement.
`MERGE` and `PRAGMA` have no such form: a column that the driver would misspell is an error that rolls the statement back, and asks for a cast. Test: `TestNoStatementPrintsAValueAsTheDriverHoldsIt`.
