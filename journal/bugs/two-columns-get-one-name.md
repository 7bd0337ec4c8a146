# Two accepted schema changes gave two columns one name

**Found by** independent testing of the tables, first in random schema histories.

**How it showed.** `customer.codes` went from a list of int to a list of unions, and then `customer` itself became a union. The table had `customer_struct.codes_list` twice.
`tarn sql`, PyIceberg and Spark refused `live` and `tables`, for good, since columns only grow.

**The cause.** `Shown` kept the names in use by their paths in the files, and looked made-up names up by their paths as shown. Under a struct that is shown by another name, every name seemed free.
Nothing looked at a schema before it was committed.

**The fix.**

- A struct's members are noted again under its shown path. That changes no name of a table that was readable.
- The same mistake had a second form: a struct that *takes* the name `a` brings its member `b` along, and a field may be called `a.b`. So `Shown` ends with `column.Distinct`, which knows Iceberg's rule and nothing of claims.
- `Schema.Check` comes before every commit and every answer of `live`. After `Distinct` it should never fail. Refusing alone would have been a poor fix: a table that cannot commit stops its producers in the end.
- Engines parse the schemas of old snapshots too. The first commit after an upgrade renames the twins in those, and `shred.Edition` 2 brings that commit about on an idle table. Until then a broker answers with mended metadata of its own.

**Not chosen.** Expiring the snapshots that have such a schema would keep "an id has one meaning". But no engine could parse the first meaning, and time travel would have ended.

**The cost.** One walk over the columns for each commit. Each table with columns gets one more version of its layout at the upgrade, so its files with leftovers are read once.

**Shown by** `TestAStructThatLosesItsNameKeepsItsMembersApart`, `TestAMemberThatComesToShareAFieldsFullNameGetsAnother`, `TestASchemaThatEnginesRefuseIsNotCommitted`,
`TestARefusedSchemaOfAnOldSnapshotIsMended` and `TestAnIdleTableOfAnEarlierEditionIsCommittedAgain`.
