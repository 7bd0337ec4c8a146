# Two Avro schemas crashed a broker

**Who found it.** Independent testing of the guards.

**How it showed.** A user who could only write one topic registered two versions of a schema, both within all limits: rings of 1,800 and 1,799 records that differ only in their namespace. The broker died of a stack overflow after 3.5 s.

**Cause.** The check of compatibility recurses once for each pair of types, and Avro matches names without their namespace. Rings whose lengths have no common factor meet in 3.2 million pairs, each inside the one before.
Parsing had bounds, and so had the comparison of JSON Schemas. This one had none.

**Fix.** It counts its depth, and the types, fields, symbols and aliases that it looks at, with long names as several. Beyond 50,000 or a million, the schemas are "too intricate to compare", and count as incompatible.
A message has only the last 64 steps of its path, which could otherwise take gigabytes. The comparison of Protobuf has no such fault: it visits each of the writer's messages once.

**What the first fix missed.** Independent testing of it put a type with 10,000 aliases into 1,500 unions. Each union got an index of them all, which nothing counted, and a broker of 512 MiB reached 1.6 GB. `TestAliasesInManyUnionsTakeBoundedWork` shows that. Counting each alias once still allowed 273 MiB, so it counts four times.

**Cost.** Compatible schemas that meet in over about 16,000 nested pairs of records are refused. A schema of 1,800 records still passes against its like.

**Test.** `FuzzComparingCyclicAvroSchemasTakesBoundedWork`, in `internal/format/idl`. Its first seed overflows the stack without the fix.
