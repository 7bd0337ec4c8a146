# librdkafka repeated what a paused broker wrote, even with `retries=0` (narrowed)

**How it shows.** A broker is paused under librdkafka 2.16 without idempotence or retries. Its last fraction of a second of events is then in the log twice, with no error for them: 3 to 1,564 copies in a run.
A consumer sees 1, 2, 3, 1, 2, 3, 4. The offsets that the producer is told are right and in order. Release 2.6 beside it had no copies. Found by the author, while tracing [another bug](bug-order-after-a-pause.md).

**Cause,** from a trace of the brokers and the client's log. The broker commits, and is paused before it answers. Metadata then leaves it out. From 2.10 on, librdkafka hangs up on such a broker,
takes its unanswered batches for not written (`_DESTROY_BROKER`, `MsgNotPersisted`), and sends them to the new one without counting a retry. Nothing tells them from new events.

**An attempt that failed.** Metadata went on listing a lost broker for 70 s, leading nothing, to a librdkafka producer without idempotence, as it does a stopping one. That cured it, and harmed the default settings,
which a broker cannot tell from `retries=0`. The held batches now waited for the pause to end, were refused, and were sent again behind later ones. One run each, with a pause of 22 s:

| librdkafka 2.16 | As it is | With the broker listed |
|---|---|---|
| `retries=0`: copies | 63 | 0 |
| `retries=0`: failed events | 185 | 1,166 |
| Defaults: inversions at acknowledged offsets | 0 | 32 |
| Defaults: slowest acknowledgement | 4.6 s | 23 s |

So it was not kept. After copies, a key's last value is still its newest. After the fix it would not be, for far more producers.

**Fix.** librdkafka also hangs up at once on a broker whose *address* changes. But that is a transport error, after which it counts the retry (`RD_KAFKA_OP_NODE_UPDATE`, `rd_kafka_handle_Produce_error`).
So for 70 s a producer is shown the lost broker's id at an address that takes no connection, leading nothing: a *stand-in* (`route.Table.WithStandIns`). With `retries=0` the unanswered events fail, as perhaps written. On the defaults they are sent again as soon as before.

| librdkafka 2.16, one run each | `0046f38` | Now |
|---|---|---|
| Three pauses of 8 s, 14,400 events. `retries=0`: copies | 111 | 0 |
| `retries=0`: failed events | 95 | 1,616 |
| Defaults: inversions at acknowledged offsets | 92 | 30 |
| Defaults: slowest acknowledgement | 8.8 s | 8.7 s |
| Five pauses and five kills, three producers with `retries=0`, 67,500 events: copies | 8,335 | 0 |

**Tests.** `TestLibrdkafkaWithoutRetriesIsNotMadeToRepeatWhatAPausedBrokerWrote`, `TestOnlyLibrdkafkasProducersAreShownStandIns` and `TestABrokerThatHasGoneHasAStandInForAWhile`. They check the Metadata, and run no librdkafka.

**Cost.** Nothing is stored. Events that were sent again unasked now fail. The refused connections raise the client's backoff for that id, so a move back to it within a minute or so can hold a producer up for `reconnect.backoff.max.ms`: a tester saw 9 s. A producer that looks at its metadata sees a broker too many for a while.

**What the fix broke.** At first a stand-in had a running broker's address. An independent tester showed that this reordered a producer of six topics, in four of four: when a reply named only some of them,
it sent the others to the stand-in for 590 ms, and then overtook those batches at their real leader. A stand-in now has port 0, which takes no connection. At that time any client from 2.15 was shown
stand-ins if it asked like a producer, and another tester found that an admin client then could not list groups for a minute. Now only a connection that has produced is. The table above is from before both changes.

## With `connections=` in the client id

Such a producer writes to a broker under several ids, and only the broker's own had a stand-in. Now each has one. `TestEachIDOfALostBrokerHasAStandIn` fails without that.

| librdkafka 2.16, `connections=4`, three pauses of 8 s, 6,700 events, one run each | Before | Now |
|---|---|---|
| `retries=0`: copies | 31 | 0 |
| `retries=0`: failed events | 333 | 667 |
| Defaults: slowest acknowledgement | 8.3 s | 7.7 s |

The cost is as above, for each id: for 70 s the producer is shown up to 255 more brokers for each lost one.

## Still open

These are by reading. One reply without the stand-in is enough, if it is the first to leave the broker out.

- **A producer gets stand-ins only on a connection that has written without idempotence**, and may ask on another. Admin clients ask in the same words, and would wait for a stand-in in vain.
  `TestALibrdkafkaThatAsksOnAnotherConnectionIsNotMadeToRepeat` is expected to fail.
- The broker that is asked started after the loss, and never saw the lost one.
- The application itself asks for all topics just then.
- Its client id has `connections=`, and a broker that is still listed stops being sent writes, as when it is drained. Its extra ids are then left out at once. Stand-ins for those were not tried: they would fail events at each planned move.
  `TestEachIDOfADrainedBrokerStaysListed` shows that they are left out, and is expected to fail.

Apache Kafka was not run for this. It too leaves a fenced broker out of Metadata, so the same client should repeat what that had replicated and not answered, in a far shorter window.

The first case cannot be mended at the broker that is asked. The producer may never have written to it, and then it has seen only what an admin client sends.
`TestOnlyLibrdkafkasProducersAreShownStandIns` requires the opposite answer to such a request. Both answers have been tried, as told above. Brokers would have to tell each other which clients produce.
