# G2: a partition with large events starved beside busy ones

**How it showed.** Beside 100 busy partitions, events of 1.2 MB reached a stock consumer over 20 s late at the median.

**Cause.** A record above its partition's limit was sent only if that partition was drawn to be first.

**Fix.** One such record goes into every reply that has room for it, which is as many as Kafka sends. For those that do not fit beside others, the first partition is drawn by the size of its first batch.

**Tests.** `TestOneLargeRecordIsSentInEveryReplyThatHasRoom`, `TestRecordThatIsLargerThanTheReplyTakesTurnsWithTheOthers`. **Cost.** None known.

## Many such partitions

One large record in a reply is as many as Kafka sends, but Kafka sends compressible ones within their limits, as they were produced. With ten partitions that each got 1.2 MB a second,
the same consumer had them 2.4 s late at the median and 13.5 s at worst. And of two neighbours, the first nearly always won.

Now every partition with the default limit may have one, while the reply has room, and partitions take their turns in a random order. The delays were then 0.7 s and 0.9 s.
The tests are `TestEachPartitionWithTheDefaultLimitGetsALargeRecordWhileTheReplyHasRoom` and `TestLargeRecordDoesNotStarveBehindItsNeighbours`.
A reply can so have more partitions above 1 MiB than Kafka's would, within `fetch.max.bytes`.
