# Schemas that do not fit a table

**Status:** partly. On an open cluster, too, another topic's schema now types no row ([values-without-a-frame](values-without-a-frame.md)).

## The problem

The registry refused a schema for `<topic>-value` unless all of it could become columns. So a limit of the table stopped the stream: a recursive
type, `id` beside `ID`, a field `_deleted` or 1,200 fields made a producer's serializer throw. 20 of GitHub's 58 webhook schemas were refused,
most of them because each `oneOf` branch counted towards the 1,000 fields. And only that one subject gave columns, so rows under the record
naming strategies, or with their id in a header, stayed binary.

## Where the awkward part goes

These were argued, not built.

| Option | Why not |
|---|---|
| Accept the schema, and keep its values whole | SQL cannot read Avro or Protobuf bytes, so one recursive field would hide all the others |
| Rename the column (`ID_2`) | Helps only with names |
| JSON for SQL, and the field's bytes in the shape | Two copies of that part, and shapes that never repeat |
| **JSON in `_kafka_extra`, from which the shape renders the bytes** | Chosen |

Unknown Protobuf fields already went that way, so this took five more forms of one op, and a walk over the field's type. A plan keeps each record
once, by number, so a recursive type is finite. Union indexes, booleans, enums' numbers and map keys stay in the shape as well.

Fields are counted level by level. Counting in the schema's order would have let one large nested type take the columns of all that follow it.

## Typing by id

A fold notes the ids and GUIDs that its layout lacks, grows the layout, and writes the file again, as it does for inferred columns.

Any binary value whose first byte is zero looks framed, such as a big-endian counter. So the fold keeps up to four samples, and takes a schema only
if one of them fits it. That is no defence of secrets, since `{}` fits nearly any JSON Schema. Hence the second rule: on a secured cluster, another topic's
schemas are not used. Subjects that are named after a record alone have no topic to ask about, and are treated as shared.

## Wrong guesses

- I expected the renderer to need nothing new for a row like `{"twigs":{}}`. But no op points into such an extra, so the next row would have been rendered from this one's.
  The shape now ends with an op that takes it.
- Backfill borrows fields from a subject's other versions. A borrowed spare field would have followed the record numbers of the wrong plan.

## Result

All 58 schemas register, and their examples come back exactly from the table's files. With confluent-kafka's serializers, one awkward schema in each of the three
languages is typed under the three naming strategies and from a header.
