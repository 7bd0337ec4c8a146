# After a switch of naming strategy, Avro defaults went into the newer rows

**How it showed.** Found by an independent tester of the tables. The first version of a record was under `orders-value`, and the second under `orders-shop.Order`. New rows got the default of a field that the second had dropped, and old rows lacked the default of one that it had added.

**Cause.** A schema without a place in the topic's subject counted as older than all that have one. That was meant for deleted versions.

**Fix.** A schema that the subject has never had takes its place among the subject's versions by its id. Deleted versions stay the oldest.

**Cost.** None. Ids tell only the order of registration, so an older form of a record that is registered later under another subject counts as the newer one.

**Test.** `TestDefaultsGoToOlderRowsWhicheverSubjectsHaveTheVersions`, in `internal/state/schema`.
