# `tarn limits` freed a schema and a group that were in use

**Found by** independent testing of the operator's tools.

**How it showed.** `free-schemas` took the schema that a topic's `table.value.schema.id` named, if no event had been folded with it yet. Later events got no columns.
`free-groups` deleted a group under an open transaction, which then committed without its offsets.

**Cause.** Each looked only at the registry and the layouts, or at the group's members.

**Fix.** The registry counts a schema that any topic's settings name as in use, with the subjects through which a table takes it up, both when it plans and when it removes. A group is spared while the ledger calls any of its staged offsets undecided.

**Cost.** Such a group can be freed only once its transaction has ended. DeleteGroups still deletes it.

**Tests.** `TestNoSchemaIsFreedThatATopicsSettingsName` and `TestNoGroupIsFreedWhileATransactionHasItsOffsets`.
