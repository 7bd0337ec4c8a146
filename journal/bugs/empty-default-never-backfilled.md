# Old rows never got an empty list, an empty map or a struct of nulls

Found by an independent tester of the tables.

**How it showed.** An Avro topic gained a list with the default `[]`. Rows from before stayed null in it for good, with `tarn.backfill.pending-rows` at 0, while the same events
got `[]` if they were folded later: `WHERE len(tags) = 0` found 10 of 20. So it was for `{}`, for a record of nulls, and for such values under a field's new name.

**Cause.** A rewrite keeps a row's old cells unless shredding it again fills more, and it told that by counting values. These have none: they are only definition levels.

**Fix.** `Rewriter.compareCells` compares the sums of a leaf's definition levels, both for what is gained and for what would be lost.

That alone would have spread a second fault. A Protobuf row borrows the fields of other versions when it is shredded again, and a borrowed list that was absent came out
empty, where a fold leaves it null. It is now null too. `ea5e78b` has stored such empty lists, and they must not vanish, so a row that would lose anything is
tried once more with `Shredder.EmptyBorrowedLists`. Refusing the loss would have been simpler, but such a row could then never gain again.

A message that is borrowed whole now keeps its zeros and empty lists when a later version drops one of its fields, for the same reason.

**Tests.** `TestOldRowsGainEmptyListsAndStructsOfNulls`, `TestAnOldRowGainsAnEmptyListInEachElement` and `TestARowKeepsAnEmptyListThatItsVersionLacksAndStillGains` in `tablefile`.

**Cost.** Files that gain only such values are now replaced, where they were only read. No format changes.
