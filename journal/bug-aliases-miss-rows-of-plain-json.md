# An Avro schema's aliases and defaults reached no row of plain JSON

**Found by** independent testing of clients and engines. After `{"price":10.5}`, a first Avro schema had `amount` with the alias `price`. Both columns' sums were short, with no error. It broke promises 93 and 123.

**Cause.** JSON rows followed only the names that some binary version had really had.

**Fix.** An alias joins a field with the JSON member of that name too, and both names get all values. If JSON rows have both members, nothing is joined.

**Cost.** A backfill of those rows.

**Test.** `TestAnAvroAliasReachesRowsOfPlainJSON`.

**Still open, and not yet tried.** Defaults and renames are worked out among the versions of one record or message, and JSON rows have no plan that a default could fill. `TestAnAvroDefaultReachesRowsOfPlainJSON` and `TestAProtobufRenameReachesRowsOfAvro` show that.
