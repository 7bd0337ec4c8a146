# A nullable Avro field passed for one with a default

**How it showed.** An independent tester of the clients found it. The registry let a `["null", "string"]` field without a default be added at `BACKWARD`, and removed at `FORWARD`.
Confluent's Python deserializer then failed on every event that lacked the field. Apache Avro's own checker calls the change incompatible.

**Cause.** The Avro library gives a union that begins with null the default null. The specification has no such rule.

**Fix.** As a reader, a schema is compared in a copy in which such a union has null last, also in its references (`format/idl/avro_reader.go`). Its text, its identity and its columns stay as they were.

**Test.** `TestANullableAvroFieldHasNoDefaultUnlessItGivesOne`.

**Cost.** A schema with such a field is parsed twice when it is compared as a reader. Versions that were accepted stay, and registering one again still gives its id.
But at a transitive level, a subject that has taken such a change refuses further versions until they give the field a default. Brokers of an earlier release go on accepting it.

## Still open

The library also lets a record's default leave such a field out, which is not valid Avro. The copy of that schema cannot be parsed, so it is compared as before.
Refusing the schema would stop its subject for good at `FORWARD`, where a stored version is the reader. `TestANullableAvroFieldHasNoDefaultBesideARecordsDefaultThatLeavesOneOut` is expected to fail.
