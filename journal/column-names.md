# A field's name is only on a column that has all its values

**Status:** partly. The rule stands. [names-follow-the-decoder](names-follow-the-decoder.md) changed how a name is resolved.

## The problem

After an accepted change from integer to number, `sum(price)` of 5 and 5.5 was 5, with no error. Iceberg cannot convert old files, so the doubles went to
`price_double`, and names never moved. The same cause made an Avro default null in older rows until the backfill ended, split a topic that moved from JSON to Avro,
and left `id` null in a new table whose subject had an old version of another type. A table property warned of some of that, and no stock engine reads it.

## The options

| Option | Outcome |
|---|---|
| Let the first events decide who has the name | Built earlier, and undone: see [that entry](bugs/an-unused-version-takes-a-column.md). It helps only a new table |
| Rename the column in the layout and the files | Argued. A shape renders a JSON member by its column's name, so every row would need a new shape |
| Publish a default as Iceberg's `initial-default` | Argued, not built. It would spare that backfill. But format version 2 does not have it, so an engine may ignore it and give nulls; and a merge writes the new column as nulls, which hides the default |
| **Keep the files' names, and give engines others** | Chosen. DuckDB, PyIceberg and Spark go by field id, filters and members of structs included. Trino and Flink were not tried |

Each version still fills a column of its own type, so no shape changes. A *claim* picks the one column that can hold all versions, or adds one, and the other versions copy into it.
A *gain* lists the columns that older rows may lack. The Iceberg schema is a pure function of the layout and of how far the files have caught up, so `tables`
and `live` each decide for their own files, and the name moves in the commit that ends the backfill.

## How long a name is away

13.6 million JSON events, 2 GiB, in 44 files of 569 MB. A whole cluster ran on two cores of a busy machine, on the `standard` store. The time is from the first fraction until `live` has no row left to backfill. One run each.

| | Large table | 1,000 rows | What the step gains |
|---|---|---|---|
| The ordinary backfill, of `ed0a052` | 139 s | 13 s | |
| Eight times its budget, and four files at once | 52 s | 17 s | 87 s |
| And further turns a second apart, in place of waiting for the next pass | **39 s** | 19 s | 13 s |

About 14 s of that is the wait for a compactor's pass and the first commit, whatever the size. The rest is 82 MiB/s, which is what two cores do. The budget allows 256 MiB/s for each compactor,
so a terabyte in one band would take about 70 minutes, and less in several. That is an estimate. A `--backfill-mib-s` below its default bounds this backfill too; at first it did not, which a test of that flag caught.

Three things keep a name from going away at all:

- The old column keeps it until a file's statistics show a value that it lacks. So registering a schema ahead of its producer costs nothing.
- A column that older rows can have only among their leftovers waits only for the files that have leftovers.
- A decimal that gains digits within its stored size is widened in place.

## What it costs

- Each added Avro default, and each added Protobuf field without presence, rewrites the table, and its name is away meanwhile.
- A version that was deleted still counts, since events may name it. One mistaken `string` turns a number's name into text for good. The numbers stay in `price_long`.
- Some names never return: different units, bytes beside numbers, and defaults or renames beyond the layout's bounds.
- Rounds of backfill still rest, longer each time that the schema changes again within ten minutes, and names wait with them. Skipping the rest was built, and undone: 40 schemas in a row then rewrote one file 39 times.
- A schema's id no longer only rises. It still has one meaning.
- An upgrade reads every file once. So does each new key schema, since any older row may name it.
- Until a compactor has committed an upgraded table, a broker that loads `tables` writes a metadata file with the new names. Refusing the table instead would have stopped every query of it.
- After an upgrade, a table's inferred names are away until its rows with leftovers are read. The earlier release left `"20"` for a number in `_kafka_extra` with no error, so `sum(total)` was short until the backfill.
  Waiting for all files would take the names from every table of plain JSON, so that refill has `keeps_names`. Giving the refill a later version than the gain would need no new member, but a layout's version may only rise by one.
  One stray binary event is enough to make a table wait, since the index does not tell the two kinds of leftovers apart.
- A union's branch that an upgrade retypes is `u.int_date`, where a new table has `u.int`. The old name is then on no column, so a query fails and is not misled.

## Wrong guesses

Random histories, held against stock decoders in `live`, in `tables`, after each backfilled file and after merges, found most of these.

- That a plan which lacks a field may take "its default" from any column that the field once had. When names pass between fields, that column holds another's value.
- That a later Protobuf field's zero is harmless. An event under a pinned id may have the real value as an unknown field, and showed 0 for 85. Such a field is now borrowed first, also in `live`, and if it cannot be the row has an error.
- That the old column may always keep its name until a new file outgrows it. An *old* Protobuf row can have the new field among its leftovers.
- That a table which has caught up stays so. A late file from before the change unsettles it, and the name must then go away, and not back.
- That a field which takes another's name needs only that field's values kept out. Its default had then no column to go by, and older rows were null where every reader gets the default or the zero.
  A one-off test found it, since the random histories look for no zeros. The default now goes straight into the column that has the name, and if their types differ no column has it.
- That only the Iceberg schema needed the safe name for `__filename`. The name is in Parquet's footer too, which readers compare with what they would write, so they now take both.

## Still open

- A stream that is behind takes the files from before a backfill under today's names: see [what was tried](whole-history.md).
- A Protobuf enum's number that was folded before any version named it stays digits, and a renamed symbol keeps its old name in old rows. Mending those would rewrite a table for each new symbol.
