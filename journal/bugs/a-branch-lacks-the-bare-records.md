# A union's branch was null in rows that were written as the bare record

**Found by** the author of [the fix for the other direction](a-record-becomes-a-union.md).

**How it showed.** After `Order` became `[Order, Refund]`, `value.Order.amount` was null in older rows, with no error.

**Cause.** Fills copied only from a branch to the top.

**Fix.** `shred/lower.go` finds the branch that a reader would take, by full name, alias or short name. It copies the record's fields into it, and follows the branch's aliases and defaults.
The branch's name is away until the backfill ends. A member that cannot hold the older values loses its name.

**Not chosen.** Withholding the branch's name for good: a compatible change would then leave the union's own queries failing.

**Cost.** The table is rewritten once, and such rows store their fields twice. A table that is already at level 5 gets the fills with its next schema.

A default or an alias that a later bare record adds reaches the union's rows in the same way. One that a later union adds has no column at the top.

**Wrong guess.** That any column under one of a field's aliases has all of it. Two of 500 random histories (seeds 275 and 438) copied a former name's struct, which lacked a newer member, and gave that its default.

**Tests.** `TestARecordThatEntersAndLeavesAUnionHasWhatItsReadersGet`, `TestABranchTakesARenamedRecordFromTheColumnThatHasAllItsMembers`, `TestTheBranchOfAUnionHasTheRowsFromWhenItWasTheWholeValue` and `TestTheBranchOfAUnionReadsABareRecordAsItsReadersDo`.

## What the fix broke

Independent testing of it found two wrong values, where there had been nulls.

| How it showed | Cause and fix | Test |
|---|---|---|
| Rows of `sales.Order` were in the branch of `purchases.Order` | The search by full names took short ones too. It no longer does | `TestABareRecordTakesTheBranchOfItsFullName` |
| A name that had passed to another field had the former's values in the branch | The rows' own member was taken by name. Now only if the column of that name has it | `TestANameThatHasPassedOnMeansTheLatestFieldInABranchToo` |
