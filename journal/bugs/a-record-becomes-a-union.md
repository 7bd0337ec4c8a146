# When an Avro record became a branch of a union, its columns were null in all new rows

**Found by** independent testing of the clients.

**How it showed.** `Order` became `[Order, Refund]`. Orders of 5 and 7 gave `sum(amount)` = 5, with no error.

**Cause.** A union is the one column `value`, and nothing related its branches' fields to those at the top.

**Fix.** A fill can copy from a branch to the top, in the rows that are of that branch. Columns are paired by name, as those of a topic's record types are. If the column at the top cannot hold the branch's type, it loses its name. An upgrade looks at each table again.

**Not chosen.** Withholding the names at the top is less code, but a compatible change would then break every query for good.

**Cost.** Such a field is stored twice.

[The other direction](a-branch-lacks-the-bare-records.md) came later.

**Test.** `TestARecordKeepsItsColumnsWhenItBecomesABranchOfAUnion`.
