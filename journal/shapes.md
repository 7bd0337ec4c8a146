# A shape is a program, kept in its row

**Status:** stands.

A consumer must get a value's exact bytes from typed columns. What lies between the values has to be stored somewhere.

The first idea was a table of templates: each distinct sequence of literals gets a number, and a trie of them drives the
parser. We did not build it, for three reasons that the data showed or the promises imply.

- Optional fields, list lengths and trailing zeros multiply. One row group of `app_events` has 68 KB of distinct shapes
  even at two bytes a field; as templates each would be most of an event's text.
- The table needs a cap, and a producer that reaches it pushes everybody's rows to raw.
- Merging would have to renumber, or a reader would need state from outside the file.

So a shape is a string of two-byte ops such as "the next value of column 41, quoted, after a comma and its name"
([format](../docs/internals/formats/shape.md)), stored in an ordinary dictionary-encoded column.

| One row group of about 7,500 rows | Distinct shapes, plain | Stored, with indexes | Bytes an event |
|---|---|---|---|
| `app_events` | 68 KB | 16.8 KB | 2.3 |
| `service_calls` | 51 KB | 12.0 KB | 1.6 |
| `driver_positions` | 19 KB | 9.0 KB | 1.2 |

What follows from it:

- One renderer serves all three formats, and it needs no schema. A file carries its columns and enums, so no change to
  the registry can make it unreadable, and merging moves shapes like any other bytes.
- Whatever the parser does not understand is a literal by default. Unknown fields, odd spacing and `1e3` needed no code.
- There is nothing to bound. The dictionary ends with its row group.

The cost is that every row is parsed, where a template that matches could skip the parser. Guessing each member's name
from the row before gets some of that back. Rendering and comparing is about a sixth of the fold. We took it out, and
[put it back](exact-shapes.md).

**What tests found.** The check catches wrong bytes, but not wrong columns, so the property tests compare the columns
with `encoding/json`, `twmb/avro` and `dynamicpb`. They found that a `Timestamp` in two parts must be merged, and that a
map entry without its message means an empty message and not null. The test with real engines found 13% of Protobuf rows
raw, because a serializer wrote nanoseconds before seconds.
