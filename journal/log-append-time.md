# LogAppendTime is stamped at the door

**Status:** partly. Stamping at the door stands. [timestamp-type-of-each-event](timestamp-type-of-each-event.md) added a mark for each event.

## The problem

A topic with `message.timestamp.type=LogAppendTime` was refused. Kafka takes that time when it gives the offsets. Tarn uploads a batch before it has offsets, and never
rewrites it. The acknowledgement, a retry's acknowledgement, the stream and the table must all show one time.

## Options

Only the second was built at first. Level 6 added [a cheaper form of the third](timestamp-type-of-each-event.md).

| Way | For | Against |
|---|---|---|
| The entry's commit time, put in by each reader | It rises with the offsets | Fetching, folding, search by time, retries and the checkers would all have to know. The hashes that go from the door to the table cover the timestamp |
| **The broker's clock, written into the records when it admits them** | All behind the door sees an ordinary timestamp | Two batches that are on their way together can take offsets in the other order |
| The same, with the type stored for each record | A topic that changes its type reports old events rightly | A new column and a new form of block, for one bit that hardly anybody reads |

## What follows from it

- A retry gets a new time, so its timestamps say nothing. It is compared by keys, values and headers, which the write path already did for Sarama, and is told the stored time.
  The last resort for very old retries searches by timestamp, and cannot work here. Such a retry times out.
- Kafka's mark is a bit of a batch, and means that all its records have the batch's largest timestamp. Tarn joins many producers' records into one batch, so setting the bit would change their times.
  A fetch therefore cuts such a topic's batches anew, one for each timestamp. The headers that this adds stay within the consumer's limits. These topics get no large batches for distant consumers.
- Bounds on timestamps are off by default. Kafka 4 refuses what is over an hour ahead, but Tarn has always taken any timestamp, and producers may rely on that.

## What it costs

Kafka's performance tools, 600,000 events of 590 bytes on 12 partitions, with everything on four cores. Two runs each.

| Events/s | CreateTime | LogAppendTime |
|---|---|---|
| One producer | 50,500; 47,000 | 50,500; 50,600 |
| A replay | 270,000; 255,000 | 251,000; 253,000 |

Of 20,000 events from librdkafka, with 368 different times, kcat and SQL gave the same sum of timestamps. A topic in which every event has a time of its own was not timed.
