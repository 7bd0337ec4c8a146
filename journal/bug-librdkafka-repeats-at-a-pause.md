# Open: librdkafka repeats what a paused broker wrote, even with `retries=0`

**How it shows.** A broker is paused under librdkafka 2.16 without idempotence or retries. Its last fraction of a second of events is then in the log twice, with no error for them: 3 to 1,564 copies in a run.
A consumer sees 1, 2, 3, 1, 2, 3, 4. The offsets that the producer is told are right and in order. Release 2.6 beside it had no copies.

**Cause,** from a trace of the brokers and the client's log. The broker commits, and is paused before it answers. Metadata then leaves it out. From 2.10 on, librdkafka hangs up on such a broker,
takes its unanswered batches for not written (`_DESTROY_BROKER`, `MsgNotPersisted`), and sends them to the new one without counting a retry. Nothing tells them from new events.

**The attempt.** Metadata went on listing a lost broker for 70 s, leading nothing, to a librdkafka producer without idempotence, as it does a stopping one. That cured it, and harmed the default settings,
which a broker cannot tell from `retries=0`. The held batches now waited for the pause to end, were refused, and were sent again behind later ones. One run each, with a pause of 22 s:

| librdkafka 2.16 | As it is | With the broker listed |
|---|---|---|
| `retries=0`: copies | 63 | 0 |
| `retries=0`: failed events | 185 | 1,166 |
| Defaults: inversions at acknowledged offsets | 0 | 32 |
| Defaults: slowest acknowledgement | 4.6 s | 23 s |

So it was not kept. After copies, a key's last value is still its newest. After the fix it would not be, for far more producers.

**Test.** `TestLibrdkafkaWithoutRetriesIsNotMadeToRepeatWhatAPausedBrokerWrote`, expected to fail. It checks the Metadata, and runs no librdkafka.
