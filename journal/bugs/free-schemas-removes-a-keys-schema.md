# `tarn limits free-schemas` removed a key's schema that was in use

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After `--subjects orders- --yes`, the value's schema stayed and the key's gave 404, so consumers could not decode the keys. It broke promise 106.

**Cause.** Only the schemas that type a table's values counted as used.

**Fix.** Those of its keys count too. So do other topics' schemas that its events name, which had the same fault.

**Cost.** Those schemas cannot be freed until the topic is deleted.

**Test.** `TestNoSchemaIsFreedThatATablesEventsName`.
