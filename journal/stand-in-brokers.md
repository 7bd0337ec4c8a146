# Producers are shown a lost broker's id at an address that takes no connection

**Status:** stands.

**The bug that led to it.** librdkafka repeated what a paused broker wrote, even with `retries=0` (narrowed).

**How it shows.** A broker is paused under librdkafka 2.16 without idempotence or retries. Its last fraction of a second of events is then in the log twice, with no error for them: 3 to 1,564 copies in a run.
A consumer sees 1, 2, 3, 1, 2, 3, 4. The offsets that the producer is told are right and in order. Release 2.6 beside it had no copies. Found by the author, while tracing [another bug](bugs/order-after-a-pause.md).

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

## Two more gaps, closed

**The application lists all topics.** That reply had no stand-ins, even on a connection that had written. Now it has. `bench/resends/run tarn pauses --list-topics` made no copies before or after, in one run each.
But with `retries=0` about 120 events of each producer failed before, and 1,400 after: the rest had been sent again unasked.

**The broker wakes.** A producer that writes to one broker asks that one for Metadata, and so hears nothing during its pause. On waking, the broker closes the connection. The producer then asks another over a new connection,
and traces showed it being told for 50 to 260 ms more that the first is gone. If it has connected there again by then, it hangs up on batches that are being stored.
So for a second after an absence a broker refuses such a producer (`refuseWhileUnlisted`), unless it is the only one.
The evidence is thin. Two of eight producers made 3 copies each in one run of `--one-leader`, which had no trace. Several later runs of the old code made none, so this cause is inferred.

## A third answer, built and undone

A connection that is older than the loss, and has not written, was shown stand-ins once and then closed. A producer needs only one such reply, and an admin client would ask again and get the true list.
Stock 2.16 did take the stand-in that way. But two admin clients that listed a topic and then at once the groups timed out, waiting for the stand-in. One that waited 300 ms between the two was served.
Without the change, all eight that reached a running broker were served. It would have done so after every planned stop too.

It also gains little. librdkafka asks the connection on which it last sent something (`rd_kafka_broker_weight_usable`), which for a busy producer is one that has written.

## On Apache Kafka

`bench/resends/run kafka pauses --faults 6 --rate 1000`, with Kafka 4.4.0 and librdkafka 2.16, once. The two producers with `retries=0` made 2 copies each, in 130,000 events.
They also had 24,884 and 37,587 acknowledged events behind a later one. The same command on Tarn gave neither, in 94,000 events of each.

## Still open

Both are by reading. One reply without the stand-in is enough, if it is the first to leave the broker out.

- **The producer asks over a connection on which it has not written.** That broker has then seen only what an admin client sends, which would wait for a stand-in in vain.
  `TestALibrdkafkaThatAsksOnAnotherConnectionIsNotMadeToRepeat` is expected to fail, and `TestOnlyLibrdkafkasProducersAreShownStandIns` requires the opposite answer to the same bytes.
  Not built: a second port on each broker, as the stand-ins' address, that lists no groups and refuses every batch. It would serve both clients, wherever that port can be reached.

## A broker that starts after the loss

It never saw the lost one, and so had no stand-in for it. Now each broker holds a second key, in `lately/`, whose lease outlasts it by 70 to 105 s, and a starting broker reads those once.

| Option | Verdict |
|---|---|
| One key that lists recent members | 200 starting brokers would take turns at one compare-and-swap. Not built |
| A key for each broker, with no lease | Somebody must prune them, and a pruned broker that wakes must write its own again. Not built |
| **A long lease, outside the watched prefix** | Chosen: six renewals a second for 200 brokers, by computation, and no watch. A clean stop ends it, and owes no reply |

It was tested in virtual time only. The first test stopped its broker cleanly, so it now cuts that one off.
