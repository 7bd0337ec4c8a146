# Showing what an annotated value means

**Status:** stands.

**Problem.** Inputs rebuilt from other systems' public bug reports showed columns that were right and of no use. Every date and time of a Debezium topic was a bare number.
Connect's decimals of unknown precision, `VariableScaleDecimal`, `confluent.type.Decimal` and `google.protobuf.Struct` were bytes. Milliseconds and microseconds could share one column.
A key with a schema was binary, so SQL could not say which row a tombstone deleted.

## In place, or beside

A second column beside the old one needs no new op, since a shape can skip it. But it stores the value twice, and the field's own name stays on the useless form.
So the column changes in place, and op 29 turns the cell back into the event's bytes. Each use is rendered and compared at once. An encoding that the op would not give back, such as a
decimal with a negative scale, becomes a literal of the shape. Random decimals, times of day and Structs from the Protobuf library all keep shapes of at most 14 bytes.

## Decimals that Iceberg cannot hold

| Option | Why not |
|---|---|
| decimal(38, 18) for all | Postgres divides to 20 decimals, and 100 ether in wei has 21 digits. Such rows would be null, and a sum short |
| double, with the exact number in `_kafka_extra` | Sums of money would be inexact, though the source is exact |
| **Text of the exact digits** | Chosen. It has every value under any scale. It costs a cast, and `max` of it compares text |

Precision 64 is the exception. It is what Connect writes when it knows none, mostly for ordinary money, so with a scale of up to 18 it is a decimal(38, scale). A larger value is unfit.

## Times

Nanoseconds are cut to the column's microseconds, and the whole number goes to `_kafka_extra` if digits are lost. Debezium's times of day are text of a fixed width: Spark cannot read
Iceberg's `time`, and MySQL's run from -838 to 838 hours. Avro's own `time-millis` stays a number, as in Spark's `from_avro`.

## Keys

Typed key columns would need every rule for a schema that changes a second time. One text column, `_kafka_key_text`, has every key under one name. A key is shredded under a small layout
of its own and printed from that, so its decimals and times read as a value's do. Reusing the JSON of fields without a column was the first idea, and would have shown Oracle's numeric keys in base64.

## Fractions

A fraction goes to `_kafka_extra` if its digits are not those of its double's shortest spelling. Numbers of up to 15 digits, and those that a serializer printed from a double, are known to
be so from the op that spells them, and cost nothing more. A producer that prints `%.17g` now has an extra in most rows.

## What it costs the fold

`BenchmarkFold`, typed, summed over Larkfield's four topics, five alternating runs on one core: at best 18,253 ns before and 18,434 after, with medians of 22,579 and 19,911. That is within the noise. Its files have the same size.
The changes were measured together, with those of [values-without-a-frame](values-without-a-frame.md). Larkfield has no annotated type and no key schema, so what those cost where they occur was not measured.
