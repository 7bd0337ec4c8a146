# A new key schema doubled the rows of `latest`

**Found by** independent testing with real Debezium: `ALTER id TYPE bigint`, or a new default for it, was enough.

**How it showed.** An updated row was there twice, and a deleted row stayed.

**Cause.** Keys were compared as bytes, with their schema's id or its whole text.

**Fix.** A key that names one of the table's key schemas, or carries its own, goes by its decoded value. The name of its type counts too, since one topic may have the keys of several tables. At first only a carried schema's did, and testing lost live rows by that.
Compaction still goes by bytes, so it can take a tombstone and leave the row that has the older encoding. A compacted topic with two encodings therefore has a floor, like one whose keys have moved.
A piece now lists its events that are no current rows, so writing an extract again decodes no key.

**Not chosen.** Respelling plain JSON keys, as erasure does. Nothing says that those are the same, and Kafka keeps them apart.

**Rows from before.** The first reading after the upgrade joins a key's rows, and drops those that a tombstone in the table has deleted. A row stays if compaction has taken that tombstone already.

[Some changes of a key](latest-splits-a-key-whose-schema-is-renamed.md) still made other values.

**Cost.** 8 µs for each of Connect's keys, as an event is read and as a compactor loads the extracts. With `table.columns=none` a table has no key schemas, and such keys go by their bytes.

**Tests.** `TestAKeyStaysTheSameWhenItsSchemaChanges`, `TestKeysWithoutASchemaOrOfAnotherTableStayApart`.
