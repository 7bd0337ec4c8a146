# Where the parts of an event go that no column holds

**Status:** stands.

## The problem

A member that the schema lacked stayed in the shape, where SQL cannot see it, and its row looked complete. A value of the wrong type made a second copy of
its whole event. Four events whose count and sums are 4, 13 and 72.5 gave 3, 8 and 50.

## Options

All were only argued.

| Option | Against it |
|---|---|
| Keep the whole value too, for such rows | Two copies, for as long as an app is ahead of its schema |
| A map from paths to values | Needs its own spelling of paths, and an unknown object is either flattened or JSON after all |
| Iceberg's variant | Needs Iceberg v3, which not all engines read |
| **JSON that is nested as the event is** | Arrays need nulls to keep their indexes |

The text must be the only copy, so the shape points into it. Positions and lengths would make nearly every shape differ, and shapes are cheap only because they repeat. So
an op holds the distance from the last part, and the renderer finds the part's end by reading the JSON.

## The choice

The nested JSON, and one new op (bc8d145). A path into the event is the same path into `_kafka_extra`.

- The walk builds a small tree and writes the text afterwards. Writing as it goes would do for most JSON, but Protobuf may interleave two lists, and a repeated member takes back the earlier one.
- DuckDB fails a whole query for one text that is not JSON. So `NaN` and bytes that are not UTF-8 stay out, and half a surrogate pair is mended. Those rows keep their whole value too.
- An unknown member that is `null` stays in the shape. A column could not tell it from an absent one either, and it would mark nearly every tweet as incomplete.
- A value of the wrong type no longer sets `_kafka_error`, which thus still means "this row is kept whole".

## What it costs

An array that is always empty never tells its type, so it is left over in every row. A concert catalogue has one in each of its many small objects, and folds at 1.4 times the
CPU that a schema needs. Leaving such arrays in the shape would end that, but a later column would then silently be null for them.
