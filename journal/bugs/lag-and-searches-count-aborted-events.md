# Lag in time, and searches by time, counted aborted events

**How it showed.** An independent review of the code found both. A librdkafka group had read every committed event, the last transaction was aborted, and `TarnGroupNearRetention` was about to fire.
A search by time found an aborted event until that was folded, and then gave another answer.

**Cause.** Neither asked the ledger, and the lag knew no holes.

**Fix.** Every search passes over aborted events. Where a group has stood for ten seconds, the meter searches for the first real event from there, and dates that. With none, the lag is zero seconds.

**Not chosen.** Searching for each group in each round, which would read the index for all that are merely behind.

**Cost.** A search that meets a transaction's entry reads the ledger once. A measurement makes at most 256 searches, and remembers their answers. The lag in events still counts offsets, as in Kafka.

**Later.** Once retention had passed such offsets, [they counted as expired unread](expired-holes-count-as-unread.md).

**Tests.** `TestASearchByTimeFindsNoAbortedEvent` and `TestLagInTimeIsThatOfTheFirstEventAfterAnyHoles`.
