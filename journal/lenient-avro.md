# Taking the Avro schemas that Confluent's registry takes

**Status:** stands.

**Problem.** Tarn refused schemas that old registries are full of: a null default for a string, a hyphen in a namespace, a name that is not ASCII. It also refused a decimal that gains digits, which
Debezium registers after `ALTER COLUMN`. And it called one change compatible that is not: the library gives every union that begins with null a default.

**Parsing.** A schema that the library refuses is mended and given to it again. The stored text stays as it was sent. Dropping all defaults would have been shorter, but then the valid ones would be missing from older rows.

**Compatibility.**

| Option | Result |
|---|---|
| Compare a copy with null moved last in each union | What Tarn did. The copy fails to parse if a record's default leaves such a field out, and it cannot keep an invalid default |
| Wrap each field that has a default in a union with a dummy branch | Right verdicts, but every message becomes "matches no branch" |
| **Compare the types as they are written** | Chosen: about 170 lines, in place of 83 |

A test compares its verdicts with the library's on random schemas: 6,000 rounds of up to 400 pairs agree. It found two differences on the way. The library matches a fixed in a union by its size too, which Tarn
now does. And it prefers an alias to another branch's own name, so that a schema can fail to read itself; Tarn does not follow that.

**What is still refused.** A decimal that changes its scale. Confluent's registry takes it, and a consumer with its own schema then reads 12.50 as 0.1250.

**Against Apache Avro for Java 1.12.1.** Of 20,000 random pairs of a schema and a changed copy, both gave a verdict on 14,165, and agreed on all but 37. In 35 Tarn was the more lenient; the one that was
read has an alias without a namespace, which Java puts into its type's own. Tarn now does so too; the pairs were not run again. In the other two Tarn is stricter about a field whose alias is another field's name.
Java threw an exception on 2,268 pairs, so those say nothing. Tarn refused 186 that Java judged: two fields with one alias, a default without end, or a name that is defined twice.
