# After a rename that changed only case, the column was null in every new row

**How it showed.** Found by an independent tester of the tables. An Avro or Protobuf field went from `orderID` to `orderId`. SQL's names have no case, so a sum under either name succeeded, and left out every event since the rename. The values were in `_kafka_extra`.

**Cause.** Fields were matched to columns by their exact names. The new name matched none, and could get no column of its own, since SQL could not tell the two apart.

**Fix.** An Avro or Protobuf field takes the column whose name differs from its own only in case, at every format level. It does not if a version has had both names side by side, for then they are two fields. JSON is as before: a value can have both members, and no schema tells of a rename.

A plan that an earlier release has stored has the field spare. It is made again when the table reaches format level 3, if no other field's column changes by that, and its rows are refilled. Until `tarn upgrade` such a version's values stay in `_kafka_extra`.

An independent tester of the columns found that this left out a version with a union whose branch had a member's column, since that would have changed. A field that has nothing to gain now stays as it was stored.

**Cost.** Such a table's files are read once. Nothing new is stored.

**Tests.** `TestAFieldWhoseNameChangesOnlyInCaseKeepsItsColumn`, `TestAFieldThatAnEarlierReleaseLeftOutOfItsColumnCatchesUp` and `TestFieldsThatDifferInCaseAndHaveBeenSideBySideStayApart`, in `internal/format/tablefile`.
