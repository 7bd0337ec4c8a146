# A retyped branch of an Avro union kept its name on a column that lacked the new values

**Found by** independent testing of clients and engines. `["string", array<int>]` became `["string", array<double>]`, and `[2.5]` showed as `x.array = [NULL]`, with no error. It broke promises 38 and 93.

**Cause.** Branches are named after their types, so they were left out when names move. But `array`, `map`, `long` and `bytes` each stand for several types of column.

**Fix.** A branch whose name has had several columns is treated as a retyped field.

**Wrong guess.** The first version treated every branch as a field. Older tests showed that it merged the branch `long` with a record's member of that name, and `string` with an enum called `String`. Such clashing names stay as they were.

**A gap**, which independent testing of the fix found: once the union was renamed, the branch under its new name had only one column, and was passed over. It now counts its versions under every name (`TestARetypedBranchFollowsTheRenameOfItsUnion`).

Tables get this and the related fixes when they are upgraded to format level 5. One that an unreleased build has already upgraded gets them only with its next schema, and its enums' digits stay.

**Cost.** The name is away during the backfill. The column that had a suffix, such as `x.array_list`, takes the plain name.

**Test.** `TestARetypedBranchOfAUnionHasAllItsValuesUnderItsName`.
