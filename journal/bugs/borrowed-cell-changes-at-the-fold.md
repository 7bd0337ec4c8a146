# A borrowed Protobuf cell that `live` had shown changed or vanished at the fold

Found by an independent tester of the columns. It came with [the borrowing of new rows](old-schema-id-misses-new-column.md).

**How it showed.** An event named the first version and carried the second's field `tip`, which `live` showed. A third version was registered before the fold. If that made `tip` an enum, or dropped a member
of its message, the table had null where `live` had had a value. If it made an int64 an int32, the table had 0 for 34359738368, and nothing in `_kafka_extra`. And one borrowed field that did not fit,
such as a string that was not UTF-8, kept all the others from their columns.

**Cause.** A number is read as the newest version has it, so each version can read it otherwise. It was cut down as the value's own fields are, and a row took all its borrowed fields or none.

**Fix.** `live` borrows no Protobuf field. The fold does, once, and from then on backfill disturbs no cell. JSON members are still borrowed in `live`, since each is in every column that can hold it.
A borrowed field that does not fit, which now includes a number that is too large, stays in `_kafka_extra` by itself. That goes for backfill too.

Letting the oldest version lend was only argued. It keeps cells still, but for good: an int32 that has become an int64 would go on being too small, and an enum would never get its new symbols.

**Tests.** `TestLiveShowsOnlyBorrowedCellsThatNoVersionCanTakeAway` in `live`; `TestABorrowedNumberIsNotCutDown` and `TestABorrowedFieldThatDoesNotFitKeepsNoOtherFromItsColumn` in `tablefile`.

**Cost.** Until its row is folded, which takes seconds while a compactor runs, `live` has such a Protobuf field in `_kafka_extra`, and null in its column. Each borrowed field
that does not fit costs its row another walk, four at most. No format changes.
