# One copy for the stream and the table

**Status:** stands.

## The problem

A stream must give back the producer's bytes, by offset. A table must have typed columns. The usual answer keeps both, with a connector
between them, and then two stores can disagree. It is also large: at 150,000 JSON events/s, Kafka kept 2,080 bytes an event in its replicas
and the sink 78 in its table, which lacked the one event in 2,000 whose JSON is cut short ([the comparison](runs-kafka.md)).

## Options

One copy was Tarn's premise, so no design with two was built here. The sizes show what each would store:

| Bytes an event | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| **Typed columns and a shape** | **150** | **154** | **97** | **221** |
| Whole values in zstd Parquet | 186 | 181 | 114 | 237 |
| Both, by adding those two | 336 | 335 | 211 | 458 |

The first two rows are from `go test ./bench/fold -run KeptOnce -v` at c1a8d63, for files as they are folded.

- **Keep the log, and derive a table from it.** Replay is a plain copy, and the table's owner may sort and rewrite it. But every event is
  stored twice for its whole retention, and expired and repaired in two places.
- **One Parquet file of whole values.** It is the cheapest to write, and is what a topic without a schema gets. But every query must parse
  every value, and no statistics can skip a file by a field.
- **One Parquet file with typed columns, and the whole value beside them.** Simple and safe, but still two copies. It would be a little
  smaller than the last row, which counts keys and headers twice.
- **Typed columns, and only the bytes between them.** A [shape](shapes.md) takes 1.2 to 2.3 bytes an event. Each row is
  [rendered back and compared](exact-shapes.md), and only one that differs keeps its value too: 0.1% of Larkfield's, which the generator spoils on purpose.

We took the last. It is smaller than the whole values alone, and a consumer and a query cannot disagree, because one compare-and-swap
publishes the snapshot and the offset index that name the same files.

## What it costs

- **CPU to write.** On an idle core the four topics fold in 2.7, 2.6, 1.4 and 2.9 µs an event, against 2.1, 1.6, 1.2 and 2.2 µs for whole
  values ([table-file-writer.md](table-file-writer.md)).
- **Replay is work.** A broker renders events from columns, on the cores that producers need, so replay is [paced](pacing-replay.md). In the
  comparison it ran at 114,000 events/s, and at 2.1M before it was paced. Kafka, from memory, gave 4.4M.
- **The table is larger than a table need be:** 125 bytes an event against the sink's 78, since it also holds keys, headers and shapes.
- **The table's layout belongs to the stream.** Files are sorted by partition and offset, and partitioned by the hour of the commit. Nobody
  else may write the table, and SQL still sees what DeleteRecords has taken from the stream.
- **There is nothing to rebuild from.** A bug in folding would change events for good once their segments are swept. That is why we
  gave back a saving of 7% of a compactor, and compare every row ([exact-shapes.md](exact-shapes.md)).

"One copy" holds for an event that has settled. Until they are swept, its segment and the files that a merge has replaced are there too.
