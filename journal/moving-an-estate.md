# Moving an estate from Kafka

**Status:** stands.

## The problem

With compacted topics accepted, Connect, Debezium, MirrorMaker 2 and Streams start. Two things were still in the way. Topics were not created on first use, so one new
table in PostgreSQL stalled all of Debezium. And no page said how to bring history, groups and schemas along.

## Topics are created on first use

That is now the default, with one partition, as on Kafka. The cost is Kafka's too: a mistyped name becomes a topic, here with a table, and a running producer brings a deleted topic back.
It takes the right to create that topic, and counts against the user's limits. A request that has waited through a broker's pause creates nothing.

It also opens a trap. If Tarn refuses one setting of a mirrored topic, MirrorMaker only logs a warning, and its producer creates the topic with seven days' retention.
We saw that with `internal.segment.bytes` on a topic that had `retention.ms=-1`. So Tarn now takes a `max.message.bytes` above its own 16 MiB, where a larger batch fails loudly, and an empty `cleanup.policy`.
The guide excludes the settings that remain, and says what to look for.

## The way in

| Way | Verdict |
|---|---|
| A mirror of our own that keeps offsets | Groups would need no translation. But producers could then choose offsets, through holes, and that is a new write path. Not built |
| **Stock MirrorMaker 2** | Users know it. With large, idempotent requests it copied 60,000 events/s of 590 bytes on six partitions, with both clusters on four cores. Its defaults gave 72 to 127 a second for a partition |

Schemas need their ids kept. A loop of `curl` gets references, deleted versions and compatibility levels wrong, so there is `tarn schema import`.
Its tests read from a second Tarn cluster, since Confluent's server is not on Maven Central.

The tests take the command and the settings out of the guide's text, so the guide cannot drift. They found two wrong guesses in its first draft:

- **MirrorMaker leaves out groups named `connect-*`** by default. A sink that was moved would have written its whole topic again.
- **"A group that has not finished skips no event" was false.** MirrorMaker translates no offset below its first recorded pair of offsets, and it drops pairs while ten are unacknowledged.
  A group at 250 got nothing, because the first pair was at 350. With `auto.offset.reset=latest` it would have skipped. The guide now has consumers finish first, and names the case.

## What the tests leave at defaults

Tarn's settings, and all of Connect's and Debezium's. The Streams application commits and purges every second in place of every 30. Its repartition topic's table is empty
within half a minute of the last purge, which needed no new code: whole files below the starts are dropped when a table is tidied.
