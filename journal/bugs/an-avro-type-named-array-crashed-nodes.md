# An Avro type that is named `array` crashed nodes

**How it showed.** An independent tester of the clients found it. A schema defined a record `array`, and used it again by that name. One event that named it made every compactor panic at each start, so all tables stood still,
and a query of its `live` table killed both brokers. So did `map`. With `record`, `error`, `enum`, `fixed` or `union` nothing crashed, but the columns from that field on had wrong values.

**Cause.** Avro reserves only the names of its primitive types. The library gives a use of a named type as a node whose type is that name, and `typeOf` took these seven for definitions. An array then had no items.

**Fix.** A node with one of those words and nothing in it is a use of a named type (`format/shred/avro_keywords.go`). The library does not bring such a type over from a reference, so it is looked up there.
A panic while an Avro schema is read now makes it invalid, and stops no node.

**Tests.** `TestAnAvroTypeMayBeNamedLikeAKeyword`, and those beside it.

**Cost.** None. The layout's format is the same.

## Still open

- Nodes of an earlier release still crash on `array` and `map`. A `-value` subject never took such a schema, since the request panicked. It now refuses one with a message, so that a rolling upgrade or a rollback
  meets no more of them than before. Taking them needs a format level: `TestAValueSubjectTakesATypeThatIsNamedArray`.
- A table keeps the wrong plan that an earlier release made for a version. Its columns have other types and have shown other values, so `replan`, which keeps each field in its column, cannot mend it.
  Nothing else was tried: `TestAnEarlierReleasesPlanForATypeThatIsNamedLikeAKeywordIsMended`.
- A default is encoded by having the library write its field down alone, which fails for such a use. It is null in older rows: `TestADefaultOfATypeThatIsNamedLikeAKeywordIsInOlderRows`.
