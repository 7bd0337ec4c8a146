# Rows had no error though `table.value.schema.id` named a schema that cannot be used

**How it showed.** It was a lead of independent testing, and a test showed it. Such rows had no columns and no `_kafka_error`.

**Cause.** A table with no plan takes any bytes for a value that has no schema, whatever the topic says.

**Fix.** Where the topic names a schema, any value but a JSON object gets an error with its id.

**Cost.** None was measured: only rows without a plan reach the check.

**Test.** `TestAValueWhoseNamedSchemaCannotBeUsedHasAnError`.
