# An abandoned DeleteRecords was carried out with its user's next one

**Who found it.** Independent testing of revocations, by reading. It was shown in a test of the queue, and not on a cluster.

**How it showed.** A call gave up while it waited for its turn. Its user's next call, for another partition, deleted the events of both.

**Cause.** [Since each user has a group of their own](../permissions-at-each-commit.md), nobody else writes or removes it. It lasted for as long as others kept the topic's line busy.

**Fix.** A group is dropped when the last of its calls gives up. It costs nothing.

**Test.** `TestAnAbandonedDeleteRecordsDoesNotRideOnALaterOne`.
