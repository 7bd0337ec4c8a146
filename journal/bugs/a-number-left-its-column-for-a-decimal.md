# A number that was widened to a decimal left its column

**How it showed.** Found by an independent tester of the tables. After a Protobuf `uint32` became a `uint64`, `n` was null in every new row, even for 5, and `n_decimal` in every old one. `sum(n)` was short.
The same went for `int64` to `uint64`, and for an Avro decimal with more digits.

**Cause.** A `uint64` is a decimal(20, 0), and fills copied numbers only among int, long, float and double.

**Fix.** They also copy between any two decimals, and between an integer and a decimal without a fraction. A value that would not be exact, or does not fit, stays null there, and is in its own column.
An integer and a decimal with a fraction stay apart, since the integer may have counted cents.

**Test.** `TestANumberThatBecomesADecimalIsInEachColumnThatHoldsIt`, for new rows and for backfilled ones.

**Cost.** Such a field is stored twice, and the table's older files are rewritten once. The layout's format is the same.

**What remains.** `d8df9b6` passes over a fill that it cannot convert. A row that it folds or refills, in a rolling upgrade or after a rollback, has the number only in its own version's column, as before, even if a newer broker's `live` showed both.
A table in which that release has met both versions gains the copies with its next schema.

**A further cost,** which an independent tester of the fix found. If two versions give a field different decimal types and different defaults, rows that lack the field keep the first default, as for other numbers.
Where that does not fit the second column, that column is null in those rows. It used to have the second default.
