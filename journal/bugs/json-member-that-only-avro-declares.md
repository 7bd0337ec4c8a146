# A JSON member that only Avro or Protobuf declared was null without an error

**Found by** independent testing of the tables' names.

**How it showed.** A JSON Schema lacked `tip`, an event had it, and an Avro version then declared it. That row's `tip` was null for good.

**The cause.** Only the inferred plan knew of the columns that it does not fill. And an Avro version's new columns waited for no older row, since an Avro row has no leftovers.

**The fix.** Every plan for JSON knows of them, and gives such a row an error. An Avro version's columns wait if an older plan is JSON.

**Not chosen.** Filling the column from the JSON would be better, but needs a reading of JSON for each Avro type.

**The cost.** Such rows are kept whole, and those names wait for a backfill of rows with leftovers.

**Shown by** `TestAJSONMemberThatOnlyAvroDeclaresGivesItsRowAnError`.
