# G2: a partition with large events starved beside busy ones

**How it showed.** Beside 100 busy partitions, events of 1.2 MB reached a stock consumer over 20 s late at the median.

**Cause.** A record above its partition's limit was sent only if that partition was drawn to be first.

**Fix.** One such record goes into every reply that has room for it, which is as many as Kafka sends. For those that do not fit beside others, the first partition is drawn by the size of its first batch.

**Tests.** `TestOneLargeRecordIsSentInEveryReplyThatHasRoom`, `TestRecordThatIsLargerThanTheReplyTakesTurnsWithTheOthers`. **Cost.** None known.
