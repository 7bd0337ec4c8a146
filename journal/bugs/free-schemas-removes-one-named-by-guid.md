# `tarn limits free-schemas` removed a schema that events named by its GUID

**Found by** independent testing of the operator's tools. One topic's events named another's schema in a header. After `--subjects orders- --yes` it gave 404, which broke promise 106.

**Cause.** A layout lists such a schema by the name that events use, and only the id of that name was looked at.

**Fix.** The registry gets the names, and resolves them as it does for a table.

**Cost.** That schema cannot be freed until the topic is deleted.

**Test.** `TestNoSchemaIsFreedThatATablesEventsName`.
