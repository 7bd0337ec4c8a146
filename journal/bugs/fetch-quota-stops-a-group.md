# A fetch quota stopped a Sarama group

**How it showed.** An independent tester of the clients found it, with no fault. Twenty Sarama members shared a quota of 500 KB/s, and had 60 MB to read.
After 150 s they had committed nothing, and had read 17,377 of 60,000 events, three times each on average. Apache Kafka made steady progress.

**Cause.** Each connection got a second's worth of the shared quota, and was then muted for the client's whole debt, which so stayed at a second for each connection.
Sarama's heartbeats wait behind its fetches, and its session is 10 s.

**Fix.** As in Kafka, a fetch gets no events while its client is over its quota, and is not charged for them (`payForFetched`). The same run then read and committed all 60,000, once each, in 125 s.

**Cost.** What such a fetch has read is thrown away. Which of a client's connections gets the next second's worth is a race.

**Test.** `TestAConsumerThatIsOverItsQuotaGetsNoEventsAndOwesNoMore`, in `internal/api/kafka`.

## The fix starved kafka-go

**How it showed.** An independent tester of the fix found it. Of three kafka-go members with one quota of 200 KB/s, one read 17,671 events in 90 s and the others 203 and 130. A fourth reader, of one event a second, got 2 of 90.

**Cause.** kafka-go takes a reply without events, whose end is beyond its offset, for a broken connection. Its new one waits as a newcomer, and by then the reader that kept its connection has put the client into debt again.

**Fix.** kafka-go keeps its events, as before (`mayBeByKafkaGo`). Its heartbeats have their own connection, so a long throttle does its group no harm. The members then read 4,002, 4,131 and 4,001 events in 60 s, and the fourth reader 60 of 60.

**Cost.** kafka-go is known by its version of Fetch, which a Sarama that expects Kafka 2.1 or 2.2 has too. Such a Sarama is told apart by its default client id, or by having joined its group over that connection.
Its other connections keep their events, and each can add a second to its client's debt.

**Test.** `TestOnlyKafkaGoKeepsItsEventsWhileItIsOverItsQuota`.
