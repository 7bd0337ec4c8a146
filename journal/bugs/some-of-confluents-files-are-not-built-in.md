# Some of Confluent's Protobuf files are not built in (open)

**How it showed.** An independent tester of the clients found it. Confluent's Python serializer ships `confluent/types/decimal.proto` and `confluent/type/variant.proto`, and does not register them.
A schema that imports one gets 422. And the `rules` of a `confluent.field_meta` option are missing from the stored schema, with no message.

**Cause.** `format/shred` has neither file, and its `Meta` has no `rules`. The printer leaves out a field of an option that it does not know.

**Why it is open.** No fix was tried. Nodes compile a stored schema with their own built-in files, so those of an earlier release could neither type nor compare one that needs the additions.
They therefore need a format level, as the first built-in files did. Refusing a schema with rules would stop producers that work today.

**Tests.** `TestAllFilesThatConfluentsSerializersShipAreBuiltIn` and `TestADescriptorKeepsTheRulesOfAField` are expected to fail.
