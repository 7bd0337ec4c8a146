# JSON that carries its schema

**Status:** stands.

**The problem.** Debezium's default converter sends `{"schema":…,"payload":…}`. Inference took that for any JSON, so `numeric(10,2)` 12.50 was the string `BOI=`,
a date was a double of days, and the schema became a tree of lists that each row filled again.

| Option | Verdict |
|---|---|
| Translate it to a JSON Schema, and use the plans for JSON | Argued. Those read a member again for each column of its name, and `BOI=` is 12.50 at one scale and 0.1250 at the next |
| Register each schema under the topic's subject | Argued. A fold would write to the registry, under its compatibility rules and rights, and a lost registry would lose what each event has with it |
| Let inference take hints from the schema | Argued. A column has one reading, so an `ALTER` of a scale or a unit would give wrong cells |
| **A plan for each distinct text, found by its digest, that is walked as JSON and evolves by Fills, as Avro does** | Chosen. Names, backfill and casts are those that exist |

The columns are `schema` and `payload`, so `payload.after.id` means what it did. Lifting the payload's fields to the top would read better, and break each such query.

**Which tables.** One without columns, if at least half of its first objects are envelopes of a struct. A table that has inferred columns keeps them: retyping would turn
`amount` from text to a decimal, and take the name away for good, since no decoder makes a number of its older text. The price is that an existing table needs a new topic to gain.

**Where a cell is not what `JsonConverter.toConnectData` gives.** We read its source, and did not run it as a judge. Real Postgres and Debezium are the judge in `test/estate`.

| Value | The converter | Tarn |
|---|---|---|
| `"7"` or 300 as an `int8`, 7 as a `string` | 0, 44, null | null, with an error of the row, and the value in `_kafka_extra` |
| `"NaN"` and `"Infinity"`, which it writes itself | 0.0 | that value |
| `null` in an optional field with a default | The default, unless `replace.null.with.default=false` | null, since only a converter with that setting writes it |
| A number with more decimals than its scale | That number | an error |

**Where `latest` is not the Postgres table,** because no event says so: older rows after `ADD COLUMN … DEFAULT`, a rename or `ALTER … USING`; `TRUNCATE`; unchanged TOAST values without
`REPLICA IDENTITY FULL`; and NULL in a column with a default, under the converter's defaults. A key carries its schema too, so altering the primary key's type makes new keys.
None of these was run. Postgres's `infinity` is in `_kafka_extra`, with an error.

**Speed.** `BenchmarkChanges` writes and reads back a file of events for a table of six columns. CPU time, on one core of a busy machine, with making the events:

| Events | By their schema | Inferred, as before |
|---|---|---|
| 10,000 | 10 µs and 3.4 bytes each | 22 µs and 6.7 bytes |
| 100,000 | 10 µs and 2.7 bytes | 16 µs and 5.8 bytes |

A schema that was seen lately is passed with one comparison. The events are regular, so only the ratio of the sizes means anything.
Other topics pay a test for nil in each row, and two tests in each JSON value off the short path. `BenchmarkFold`'s medians of five, old and new at once on one core, in ns:
4,939 and 4,932 for `app_events`, 4,928 and 4,917 for `service_calls`, 2,572 and 2,574 for `driver_positions`, and 5,393 and 5,508 for `order_events`.

**Wrong guesses.**

- Any valid schema could join a table that had one. A single `{"schema":{"type":"string"},…}` then moved the name `payload` to text for all rows. Only structs count now.
- A lost layout would come back by itself. But the repair saw JSON members in the shapes, and would have let inference take the columns over. `LostCarried` keeps them for the schemas in the rows.
  That test also showed that a column called `n_decimal_2` was not found again for its name, in any format.
