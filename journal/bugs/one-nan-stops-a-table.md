# One NaN in a `float` stopped its table for good

**Found by** independent testing with inputs from other people's reports, first with real Debezium and a PostgreSQL `real`.

**How it showed.** The table got no more rows, `live` answered 503, and an erasure never ended. Once the backlog was full, producers were refused. The log blamed memory or the store.

**Cause.** Vectors hold a float as a double. Go's `math.NaN()` has its lowest bit set, which a `float` column drops, so the file did not read back. A copy of a double's NaN into a float column had the same fault.
Beyond that, any such mistake of the shredder failed the same file at every try.

**Fix.** `Vector.AddFloat` is the one place that rounds to a column's width. And a `tablefile.Quarantine` follows the writings of one file, in folds, backfills and `latest`.
After two failures with the same cause and the same rows, those rows are kept whole with an error. Reading back names the rows if only their values differ, and otherwise their page group.
If that does not help twice, or the fault is in the footers, all rows of the file are kept whole. Every writing is still read back, so bad memory still commits nothing.

**Not chosen.** Checking each row by a file of its own, which is exact, and takes minutes for a large fold. Keeping rows whole at the first failure, which would cost rows their columns for a flipped bit.

**Cost.** Nothing until a file fails. It is then written four times in a fold, and eight at most, and each failure raises the alert. A row that is kept so has null columns until a backfill of a mended release reaches it.
A table that was stopped by this goes on by itself, and no row was folded wrongly.

**Tests.** `TestAValueThatCarriesItsSchemaIsTypedByIt`, `TestAMistakeOfTheShredderCostsOneRowItsColumnsAndDoesNotStopTheTable`, `TestRowsThatTwiceFailToReadBackAreKeptWholeAndTheOthersTyped`.
