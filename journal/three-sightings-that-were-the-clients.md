# Three sightings in which Tarn's answers were right

**Status:** a record of runs.

## Kafka's `testFetchOutOfRangeOffsetResetConfigLatest` failed once at a load of 140

The test seeks beyond the end, polls for 50 ms, writes ten more events, and polls for 50 ms again. It wants offset 10. If the reset takes longer than the first poll, it goes to the new end, 20, which is right.

We played those steps with Java 4.4.0, 60 times for each cell. Clients and servers shared one core with twelve busy loops. Without the loops all 240 got offset 10.

| | Tarn | Apache Kafka 4.4.0 |
|---|---|---|
| Polls of 50 ms: reset to 20 | 7 | 24 |
| Polls of 50 ms: offset 10 came late | 1 | 2 |
| Waiting for the reset and the event: anything but offset 10 | 0 | 0 |
| The reset's median time | 63 ms | 72 ms |

No end was stale, and no `OFFSET_OUT_OF_RANGE` was missing. Both answers follow a fresh read of the catalog. The original failure's output was not at hand, so that it was this race is likely, but not shown. The test is unchanged.

## Idempotent Java 1.1 and 2.0 got `OUT_OF_ORDER_SEQUENCE_NUMBER` after 40 s without the store

It repeats, depending on the moment at which the store returns: six of six producers in one run, and none of four in the next. These releases drop a queued batch after `request.timeout.ms`, even one that has its numbers. A debug log of 2.0.1 shows two kinds of refusal:

1. The batch behind a dropped one leaves a true gap.
2. The producer has a new id by then, but still takes the failed batch's count off its numbers. It had sent 0 to 299, and gave 224 to other events. To acknowledge those as a retry would lose them.

In all 32 producers' logs each event was stored at most once and in order, each acknowledged one was at its offset, and no event that got this error was stored.
With `request.timeout.ms=120000`, four of four beside those six saw no error. Kafka was not compared.

## A topic that was made again with fewer partitions stalled its groups

Each group had two cooperative members on default settings. A topic of six partitions was deleted, and made again with three, at once or 5 s later. It then got 60 events, 20 in each partition, where the old one had had 10. These many were read:

| | Tarn, at once | Kafka 4.4.0, at once | Tarn, after 5 s | Kafka, after 5 s |
|---|---|---|---|---|
| Java 4.4.0: in 10 s, and in five minutes | 20, 60 | 20, 20 | 20, 20 | 20, 60 |
| kafka-python 3.0.12: in 10 s, and in five minutes | 0, 60 | 10, 10 | 20, 52 | 20, 20 |
| franz-go 1.22.5: in 10 s, and in five minutes | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

So the clients do it on Kafka too. franz-go says in its source that it never adopts a new id for a topic until the application purges it.
On Tarn, kafka-python kept committing for a partition that had gone, and was rightly told that it is unknown. Restart consumers after making a topic again.
