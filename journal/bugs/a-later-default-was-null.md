# A later default was null if the first did not fit its column

**How it showed.** An independent tester of [the copies among decimals](a-number-left-its-column-for-a-decimal.md) found it. Version 1 lacks `n`, version 2 has it as a decimal(10, 2) with the default 1.25,
and version 3 as a decimal(10, 1) with 1.5. A row of version 1 had null in `n_decimal`, where `d8df9b6` and a reader with version 3 give 1.5. An int after a double with a fraction was null in that release too.

**Cause.** A later default was left out wherever the two types convert, since the first one is then copied. But a copy that does not fit is null.

**Fix.** A column copies an earlier default only if it holds every number of that one's type. Otherwise it has its own, if it has one (`takesEarlierDefault`).
The types decide and not the value, since that may lie deep in the default of a list or a record.

**Test.** `TestANarrowerColumnHasItsOwnDefault`, for new rows and for backfilled ones.

**Cost.** The narrower column has its own default even where the first would have fitted. That is what a reader with its version gets.
A plan keeps the fills that it has, so a table that has related the two versions already stays as it is.
