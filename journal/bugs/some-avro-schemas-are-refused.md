# The registry refuses a few schemas that Apache Avro takes (open)

**How it showed.** An independent tester of the clients found it, by comparing the registry with Apache Avro for Python. These get 422: an array with a `name`, `"namespace": null`, a field named `größe`,
an alias of a field that is also the name of one, and an invalid decimal, whose logical type the specification says to ignore.

**Cause.** The Avro library's parser is stricter.

**Why it is open.** No fix was tried. Brokers and compactors parse a stored schema with the same library, so those of an earlier release could neither type nor compare one that a later release had taken.
Taking them therefore needs a format level. Nothing is lost: the producer is told before it sends.

**Test.** `TestAvroSchemasThatApacheAvroTakesAreTaken` is expected to fail.
