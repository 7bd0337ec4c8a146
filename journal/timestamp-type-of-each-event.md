# An event is marked if its timestamp type is not its topic's first

**Status:** stands.

## The problem

`message.timestamp.type` can be changed, and Kafka keeps the type with each batch. Tarn [did not store it](log-append-time.md), so a change relabelled older events.
Level 5 [noted the time](bugs/older-events-are-called-log-append-time.md) of a change to `LogAppendTime`. That failed for postdated events, as a test showed, and for every change back.

## Options

Only the last was built. The others were argued from the code, and nothing was timed.

| Way | For | Against |
|---|---|---|
| Fix the type at creation | No code | Kafka allows the change |
| Record the time of each change | One number | An event dated at noon and one stamped at noon look the same |
| Record each partition's end at each change | No change to events | See below |
| Record the time of each change, and compare `_kafka_commit_time` | Rows have it already | A batch is stamped before it commits, so it needs the same fence |
| A hidden header | No change of format | SQL would show it, a producer could send it, and a retry would differ from its original |
| A column for every event's type | Says what it means | Every table's schema changes, and topics that never change pay |
| **Mark the events whose type is not the topic's first** | Needs no agreement on when the change was | A second meaning for one column |

Recording the ends was the first plan. But a batch is stamped at the door, and takes its offset up to seconds later, so near a change the types alternate in the log.
To have one boundary, each band's sequencer would have to refuse batches of the old type, and void its open claims, which a restore adopts all the same.
The change would take two commits, and somebody would have to finish it after a crash. Readers would have to learn of it before its events.
And each change would add up to 50,000 offsets to a value that every node holds. With marks, the log itself records where each change took effect.

## The choice

- A topic remembers its `FirstTimestampType` when the type first changes. Until then its setting says the same. So **every version of a topic agrees on what a mark means**:
  that of a writer or a reader that is behind, and one that a restore goes back to.
- The broker that stamps a batch, or does not, marks it from the same version of the topic.
- In a block the mark is the top bit of a batch's attributes. `Builder` starts a new batch when it changes, and `Scan` gives it to each record, so whatever copies records keeps it.
  A fetch tests one bit for each batch, and consumers never see it.
- In a table file a marked row has its time in `_kafka_raw_timestamp` too. Every file has that column, a table shows it only once it is used, and merges and sums cover it already.
  A timestamp that is absent or beyond the years 1 to 9999 cannot be marked so, and need not be: no broker's clock gives one.
- A retry is judged and answered by its original's type. Before, one that came after a change to `CreateTime` timed out, and one after a change to `LogAppendTime` was told its producer's time as an append time.

## What it costs

- A topic that never changes its type stores the same bytes as before.
- One that has changed shows `_kafka_raw_timestamp` from its first marked event on. Marked batches are copied once more in a fetch, and the topic gets no large batches for distant consumers.
- The mark is not in an event's hash, since a retry and `tarn check` compare events that lack it. Batches' checksums and files' sums of cells cover it.

## What the data cannot tell

- Events from level 5 have no marks. They are told as level 5 told them, by `AppendTimeMs`, which is still read and never set. Later changes no longer relabel them.
- A topic that a restore revives from its files alone has lost its settings, and with them its first type. It is taken to be `CreateTime`.

## Tests

`timestamp_types_test.go` in `api/kafka` has both directions, backdated and postdated events, and writers and readers with each version of a topic.
The one in `format/tablefile` has writing and merging, and the one in `recovery/restore` a restore, of blocks and of files. The write path's contract has retries.
No test repairs a topic with marks. A repair copies whole records, which was only read in the code.
