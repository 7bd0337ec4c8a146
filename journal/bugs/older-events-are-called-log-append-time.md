# A change to LogAppendTime relabelled a topic's older events

Level 5 narrowed it as below. Level 6 fixed it, by [marking events](../timestamp-type-of-each-event.md).

**How it showed.** The author listed it as a cost of [not storing the type](../log-append-time.md), and a test showed it.

**Fix.** A topic notes when it was changed to `LogAppendTime`. An event with an earlier timestamp is not marked.

**Test.** `TestEventsFromBeforeLogAppendTimeKeepTheirTimestampType`.

**Cost.** A stored field. For as long as two brokers' clocks differ, the first events after the change can be called `CreateTime`.

**That left it open** for events that their producer dated after the change, and for the change back. Going by time there too would relabel new events that are copied in with old timestamps.
An exact answer needs the type with each event, or each partition's end at the change, which no one commit sees. Neither was built.

No rule for readers can be exact. An event that its producer dated at noon, and one that a broker stamped at noon, have the same stored timestamp.
Leaving unmarked what is dated after the reader's clock would pass the open test, and fix nothing: the event would change its type once its time had come. So that was not built either.
