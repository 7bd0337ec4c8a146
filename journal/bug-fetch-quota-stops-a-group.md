# A fetch quota stopped a Sarama group

**How it showed.** An independent tester of the clients found it, with no fault. Twenty Sarama members shared a quota of 500 KB/s, and had 60 MB to read.
After 150 s they had committed nothing, and had read 17,377 of 60,000 events, three times each on average. Apache Kafka made steady progress.

**Cause.** Each connection got a second's worth of the shared quota, and was then muted for the client's whole debt, which so stayed at a second for each connection.
Sarama's heartbeats wait behind its fetches, and its session is 10 s.

**Fix.** As in Kafka, a fetch gets no events while its client is over its quota, and is not charged for them (`payForFetched`). The same run then read and committed all 60,000, once each, in 125 s.

**Cost.** What such a fetch has read is thrown away. Which of a client's connections gets the next second's worth is a race.

**Test.** `TestAConsumerThatIsOverItsQuotaGetsNoEventsAndOwesNoMore`, in `internal/api/kafka`.
