# Which schema reads a value

**Status:** partly. The rule for foreign ids stands. A setting replaced the trials of versions ([names-follow-the-decoder](names-follow-the-decoder.md)).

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

**Replaced** by a setting: see [names-follow-the-decoder](names-follow-the-decoder.md). The trials below never became exact.

A setting would have been safe, and nobody would have found it. Instead a value must fit a live version exactly: every byte read, and for Protobuf no unknown field. The text `hi` is a valid message otherwise.
Trying only the latest version would make each change of schema cost the producers that lag, so up to four are tried, the newest first.

**Wrong guess.** Exactness seemed enough. An existing test sent `00 00`, half a frame, which is also the record `{0, ""}`. A value of only zeros is now not tried.

**Second wrong guess.** Bytes that fit two versions were read as the newer, which seemed rare. A test with a producer that lagged showed it after three everyday changes: a symbol in the middle of an enum
turned `SHIPPED` into `PAID`, fields that changed places gave a quantity of 600, and an address appeared as a city.

| Option | Result |
|---|---|
| An error whenever two versions fit | Not built: a new symbol at an enum's end, or a wider number, would make every row unfit |
| Compare the schemas once | Not built: whether two readings differ depends on the value, as with a symbol before or after the new one |
| **Walk the value under the older versions too, and compare the cells** | Chosen. Only readings that differ give an error, which names both schemas |

It costs an Avro value without an id up to five walks where it had one, and only in a subject with several live versions. That was not timed. A producer that has moved on gets errors too, until the old version is deleted.
Protobuf needs none of this, since its fields have numbers. The same test found `{"a":123}` read as an int and a double, so a JSON object is no longer taken. Other text that fits cannot be told.

## Tombstones

A tombstone now has an error even in a table without columns. Giving it only once there are columns would miss a file of only tombstones, which no backfill reads.

That made the alert on unfit values pend on a healthy cluster with many tombstones. The metric now counts them apart.
