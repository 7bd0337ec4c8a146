# Which schema reads a value

**Problem.** Two faults pulled in opposite directions. A refund that carried an id from the company's own registry appeared as a tip, since in Tarn's registry that id was another topic's schema of
the same layout. And values from KafkaJS, which writes no message index, or from Vector, which writes no id, had only null columns.

## Another topic's id

Secured clusters already kept one topic's schemas out of another's table. Now all do. What remained was to say so in the row, in a table that may have no schema at all.

- *An error for every value that begins like a frame.* It needs no state. But every big-endian long from 2²⁴ on begins so, and a changelog topic of timestamps would have had an error in each row.
- **The layout lists the ids that exist and are foreign.** Chosen. An id leaves the list when it is registered for the topic, and the backfill then types its rows.

A table that an earlier release gave such columns loses them in the upgrade. Leaving them, all null, would have made a sum silently empty.

It costs a dead-letter topic one registration. An id that collides with one of the topic's own schemas, or with one under a record's name, still cannot be told.

## No index

A message's first tag is at least 8, which as an index would be four levels deep. So the two can be told apart, but nothing says which message is meant. Taking the file's first is KafkaJS's
default, and wrong for whoever names another. Tarn takes it only if all the other top-level messages are its parts.

## No id

A setting would have been safe, and nobody would have found it. Instead a value must fit a live version exactly: every byte read, and for Protobuf no unknown field. The text `hi` is a valid message otherwise.
Trying only the latest version would make each change of schema cost the producers that lag, so up to four are tried, the newest first.

**Wrong guess.** Exactness seemed enough. An existing test sent `00 00`, half a frame, which is also the record `{0, ""}`. A value of only zeros is now not tried.

Bytes of an older version that fit a newer one too, as when one int is dropped and another added, are read as the newer. Only an id can tell those apart.

## Tombstones

A tombstone now has an error even in a table without columns. Giving it only once there are columns would miss a file of only tombstones, which no backfill reads.
