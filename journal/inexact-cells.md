# A cell that is not what was sent has its exact value beside it, or an error

**Status:** stands.

**The bug that led to it.** Cells that were not what was sent passed for it.

**Found by** independent testing of tables, of everyday use and of the clients. Each row had no error, no `_kafka_extra` and no `_kafka_value`, which broke promise 91 or 92.

**Cause.** Each decoder decided for itself what was near enough.

**Fix.** One rule, in `shred/approximate.go`. The cell keeps its reading. If the column is merely too coarse, `_kafka_extra` has the exact value. If the value breaks its schema or has two readings, the row has an error.

| How it showed | Now |
|---|---|
| A JSON date-time or a Protobuf `Timestamp` lost its nanoseconds | Exact in `_kafka_extra`. So is a leap second |
| After Avro's or Protobuf's long became a double, older ids were rounded | Likewise |
| An enum's number came before its symbol, and stayed digits | Likewise. That makes it a leftover, so the backfill puts the symbol in once a version has it |
| `150` in a JSON Schema's string, or `"3"` in its integer | An error. Inferred types stay lenient |
| A Protobuf varint was cut to its field's size | An error |
| Unframed Protobuf of an older version was cut to the newest, or lost all but a list's last element | It does not fit that version, so the older ones are tried |
| An older serializer's Avro `"bytes"` began with its length | An error, for any such value that begins with the length of its rest |
| Rows named a [misprinted descriptor](bugs/a-descriptor-was-stored-as-another-schema.md) | An error, once the descriptor is registered again under the topic's subject or one that it imports |

**Tried.** Keeping a row with digits raw worked, but stored it twice. Stripping Avro's length was not built: the two serializers give the same bytes for different values.

**Cost.**

- The upgrade reads every file of a table with a JSON Schema, Protobuf or `"bytes"` once, and replaces those that gain. No name waits for that. Old plain JSON gets no error, since it may be older than its schema.
- Every row with nanoseconds has a `_kafka_extra`, and so is read by each backfill. A row of the wrong type is kept whole. Neither was timed.
- One in 256 short, random values of `"bytes"` has a needless error. Unframed Protobuf that was joined from two messages gets no columns.
- Between a symbol's registration and the backfill, [the name is away](bugs/a-new-symbol-misses-rows.md).

**Tests.** `approximate_test.go` in `shred` and `tablefile`, `TestAnEnumsNumberGetsTheSymbolThatALaterVersionGivesIt`, `TestAnAvroValueWhoseSchemaIsBytesHasNoLength` and `TestTheRowsOfAMisprintHaveAnError`.

## What has no fix

- **Stray bytes that fit a schema.** `test test` is byte for byte a valid record of an int and a double. Any rule gives both rows the same verdict. A setting that allows unframed values would stop the producers that rely on them, and leave the fault wherever it is on.
- **A reused Protobuf number without a trace,** and **a real change that looks like a misprint.** The registry holds the same texts, in the same order, as after the harmless history.
- **A stray JSON value of another type** shows in its row already. To be non-null it needs a column of text, so one bad event would end every `sum` of that field for good. That was not built.
