# A union took the columns of the members of the record that it had been

**How it showed.** Found by an independent tester of the tables. When `["null", Record]` gains a branch, the branches join the record's members in one struct. The branch `long` then put its values into the column of a longitude. The branch `Email` clashed with the member `email`, so the whole union had no column in new rows.

**Cause.** A column's meaning did not say whether it holds a member or a branch.

**Fix.** Now it does, as the plans tell. A branch whose name a member has, in any case, gets a second column, such as `long_long` or `email_struct`, and likewise a member. Giving the whole union a second column would be simpler, but `contact IS NOT NULL` would then miss every new row.

**Cost.** None. A column in which an earlier release has mixed the two stays as it is, and follows the later meaning.

**Test.** `TestABranchOfAUnionTakesNoColumnOfAMemberOfItsFormerRecord`, in `internal/format/tablefile`.
