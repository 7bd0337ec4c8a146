# Open: an idempotent librdkafka stores events twice after others have timed out

**How it shows.** An independent tester of the clients found it. With `message.timeout.ms=4000`, and seven pauses of a broker for 3 to 7 s, 48, 148 and 3 of 2,700 acknowledged events were stored twice.
None was lost. With the default of 300 s there were no copies, and neither were there on Apache Kafka with the short timeout.

**Cause.** When some events time out, librdkafka begins a new epoch, and sends the others again from sequence 0, also those whose outcome it does not know.
Its log shows when most copies arise: just after the pause, at a broker that is well again. It sends its backlog, whose oldest events have little time left, and gives up on those requests early.
In one run that was 0.7 s after the broker woke, when they had been in flight for 385 ms, and 143 events were stored twice. Kafka answers within milliseconds, so it is seldom caught so. Tarn waits for the bucket.

**An attempt that failed.** We first blamed the requests that lie in a paused broker's sockets. A broker was made to drop the connection of an idempotent librdkafka, unstored,
if a Produce came after a gap of a second and the kernel said that the client had closed it. Six runs then had 0, 0, 0, 53, 91 and 143 copies, and four without it had 6, 8, 157 and 305.
With eight pauses of about 3.5 s, three runs had 236 to 490 with it, and 134 to 293 without. Every run with more than eight copies whose log was read had such an early timeout.
So it may spare a few, but not the backlog, which is read while its client is still there. It was taken out again.

**What is left.** A request does not say how much time its events have, so a broker cannot refuse the ones that it would answer too late.
In a new epoch, the same events are the same bytes as equal ones that the application has sent on purpose, and dropping those would lose them.

**Test.** `TestAnEventThatLibrdkafkaSendsAgainInANewEpochIsStoredOnce`, in `test/sim`, is expected to fail. It plays the two requests, and runs no librdkafka.
