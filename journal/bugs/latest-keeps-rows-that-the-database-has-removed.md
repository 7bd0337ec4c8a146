# `latest` kept rows that the database had removed, and showed a placeholder as data

**Found by** independent testing, against Debezium's manual and with real Debezium and PostgreSQL.

**How it showed.** Without tombstones, a deleted row stayed if its event was Avro, had a schema id, or had a space after a colon. A `TRUNCATE` was passed over.
After an update of another column, a long text was `__debezium_unavailable_value`.

**Cause.** A delete was found by the bytes `"op":"d"`, events without a key meant nothing, and the last event was the row, whatever it held.

**Fix.** Package `change` decodes the envelope: JSON by itself, Avro and Protobuf by the table's plans, or by the registry where those are lacking. Only a value whose bytes allow a delete or a truncation is decoded.

- A truncation ends the earlier rows of its own source table, since one topic may have several. It has no key, so it goes to any partition, and often shares a commit with rows from before and after it.
  Between partitions, events are therefore ordered by the database's log position, then by the connector's clock, then by their Kafka timestamps, and last by their commits.
  The last truncation of each table is kept in the topic's key and in its floor, so it holds for late rows and for a rebuild, after the event itself has left.
- Only an event without a key, whose source names a table, is a truncation. At first any `op` of `t` beside a `source` was, and one application's event emptied its `latest`.
- If a schema becomes known while some rows have errors, the history is read again for the deletes and truncations that it now shows.
- Each extract counts its rows with a placeholder, as text, bytes, an array or an hstore. Loads fail while there is one, and name `REPLICA IDENTITY FULL`.

**Not chosen.** Reading the file's typed cells, which a topic with `table.columns=none` or a very wide row lacks. Carrying the earlier value over: the row would be no event's, so erasure and compaction would have to know of it.

**Rows from before.** An older `latest` is not served. Its compactor reads the history once if the table may have envelopes, drops the rows that are deleted or truncated, and writes all extracts again.
That is no rebuild, which could bring back a key whose tombstone has left.

**Cost.** On busy cores, 1.5 µs for a JSON update of 2 KB, and 25 to 40 µs for a delete. A truncation reads and decodes all current rows once, and rows of other partitions are decoded for five minutes after it.
One placeholder stops all loads of its topic, even if a user has typed it. Only Debezium's default placeholder is known, and for some arrays it sends a null, which nothing can tell from a true one.

**Tests.** `TestAChangeMeansTheSameInEveryEncoding`, and `latest/rules_test.go`.
