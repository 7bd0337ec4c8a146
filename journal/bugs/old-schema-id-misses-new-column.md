# Events that named an old schema filled a newer column only if they came before it

Found by an independent tester of the tables.

**How it showed.** A producer framed its values with the first version's id, and sent a field `tip` that this lacked. Then a version with `tip` was registered. Backfill gave the older rows their `tip`,
but the same events from then on kept it in `_kafka_extra`, with no warning, so `sum(tip)` stopped growing when the column appeared. It was so for JSON Schema and Protobuf.

**Cause.** Only a rewrite lent a plan the fields of its other versions. A fold followed the bare plan, and its file counted as caught up.

**Fix.** From format level 3, a Shredder walks a row with leftovers a second time, under the plans that backfill uses, though with their required members (`shred/borrow.go`). If the borrowed fields
would make the value unfit, the row stays as its own plan has it. At level 2 nothing changes: an older release could fold a row that `live` had shown, and its cell would vanish. The upgrade backfills such rows.

A borrowed Protobuf field now also brings the fills that it has in its own version. Otherwise a rename would have moved it from one column to the other between `live` and the fold.

Two other ways were only argued. Borrowing for every row costs every writer the memory, and lets a malformed field that the schema does not know empty those that it does.
Leaving such files to backfill writes each of them twice, and the column is then never complete.

**Tests.** `TestAFieldThatTheNamedVersionLacksIsInItsColumn` and `TestBorrowingDoesNotChangeWhetherAValueFits` in `tablefile`.

**Cost.** A row that has a `_kafka_extra`, and names a version that lacks some field of another, is shredded twice, or three times if the borrowed fields do not fit. The first
such row makes its writer compile all plans again, with at most about 50,000 borrowed fields. Other rows cost nothing. No format changes.

**Since then.** Borrowed Protobuf cells could change between `live` and the fold: see [its own entry](borrowed-cell-changes-at-the-fold.md).
