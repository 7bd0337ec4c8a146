# An Avro schema's aliases and defaults reached no row of plain JSON

**Found by** independent testing of clients and engines. After `{"price":10.5}`, a first Avro schema had `amount` with the alias `price`. Both columns' sums were short, with no error. It broke promises 93 and 123.

**Cause.** JSON rows followed only the names that some binary version had really had.

**Fix.** An alias gives a field the JSON member of that name too. If JSON rows have had both members, nothing is joined.

**What the fix broke**, as independent testing of it found. It also copied the field into the JSON's column, so a new field that took that name showed the other's values. That half was undone.
And JSON with the field's new name lost its error, since that column now counted as filled. It has the error again, as it now has after a rename between two Avro versions.

**Cost.** A backfill of those rows.

**Tests.** `TestAnAvroAliasReachesRowsOfPlainJSON`, `TestAJSONNameThatAnAliasGaveUpCanPassToAnotherField` and `TestJSONThatUsesTheNewNameOfARenamedFieldHasAnError`.

**Still open, and not yet tried.** Defaults and renames are worked out among the versions of one record or message, and JSON rows have no plan that a default could fill. `TestAnAvroDefaultReachesRowsOfPlainJSON` and `TestAProtobufRenameReachesRowsOfAvro` show that.
