# Open: an idempotent librdkafka stores events twice after others have timed out

**How it shows.** An independent tester of the clients found it. With `message.timeout.ms=4000`, and seven pauses of a broker for 3 to 7 s, 48, 148 and 3 of 2,700 acknowledged events were stored twice.
None was lost. With the default of 300 s there were no copies, and neither were there on Apache Kafka with the short timeout.

**Cause.** When some events time out, librdkafka begins a new epoch, which its log showed. The rest is inferred: it then sends the others again from sequence 0, also those whose outcome it does not know.
Kafka would store those twice too. Tarn is more exposed, since a batch is stored and unanswered for longer, and a broker that wakes writes what lies in its sockets.

**No fix was tried.** In a new epoch, the same events are the same bytes as equal ones that the application has sent on purpose, and dropping those would lose them.
A broker could drop unread batches whose client has closed the connection. That would make it rarer, and not end it.

**Test.** `TestAnEventThatLibrdkafkaSendsAgainInANewEpochIsStoredOnce`, in `test/sim`, is expected to fail. It plays the two requests, and runs no librdkafka.
