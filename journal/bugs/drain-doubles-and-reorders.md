# `tarn node drain` made producers without idempotence store events twice and out of order (narrowed)

**How it showed.** librdkafka 2.16 on its defaults sent 14,400 events through three drains. Up to 520 were stored twice, with no error, and up to 236 with `retries=0`. Found by an independent tester of the clients.
[Stand-ins](../stand-in-brokers.md) hid that in the next run, but not if the application listed all topics meanwhile, nor from franz-go without idempotence. The tester also found that such a listing did the same at a SIGTERM.

**Causes and fixes.** Each showed once the one before was mended.

1. A drained broker left Metadata at once, and a [stopping one](graceful-stop-copies.md) was left out of replies about all topics. Both clients then hang up, and send again what it is about to acknowledge.
   Now a stopping broker is in those replies too, and a drained one is in all for 10 s, leading nothing (`withDeparting`). A franz-go that was idle at the drain goes on writing to that broker
   until its next refresh, so a request that names topics is shown it for five minutes more. A broker that is avoided for being slow, drained or not, is left out at once as before.
2. librdkafka asks where to go when the broker has closed its connection, and the answer waits behind acknowledgements. Meanwhile it connects to the drained broker again, and what it sends there is overtaken.
   A stopping broker no longer listens. A drained one now takes 2 s over librdkafka's ApiVersions, for those 10 s (`holdBackReturningClient`).
3. A listing could send librdkafka to the new broker in the half second between the old one's last read and its close. The unread batches then came behind later ones.
   Its request for all topics now waits 1.5 s while a broker stops, or if one was drained less than that ago (`holdBackListing`).

| 14,400 events and three drains or stops: copies / steps back | `4ab1aab`, one run | Now |
|---|---|---|
| librdkafka that lists all topics, drains | 348 / 46 | 0 / 0 |
| The same, SIGTERM | 117 / 32 | 0 / 0 |
| franz-go that lists them and pings, drains | 136 / 35 | 0 / 0 |
| franz-go that was idle at the drain | 155 / 39 | 0 / 0 |

With the first fix alone, a librdkafka that listed nothing had up to 22 steps back. With the first two, one that listed had up to 43.

**Tests.** `TestADrainedBrokerStaysListedForClientsThatWouldHangUpOnIt`, `TestADrainedBrokerCanBeListedForAWhileUnlessItIsSlowOrGone`, `TestAStoppingBrokerStaysListedForClientsThatWouldHangUpOnIt`,
`TestADrainedBrokerKeepsAReturningLibrdkafkaWaiting`, `TestLibrdkafkaGetsItsListOfTopicsOnlyOnceADrainedBrokerHasHungUp` and `TestLibrdkafkaWaitsForItsListOfTopicsWhileABrokerStops`. They check the replies, and run no librdkafka.

**Cost.** Nothing is stored. The two waits also hold for librdkafka's consumers and admin clients, and replies behind a listing wait with it. Both clients may ask a drained broker for metadata while they are shown it.
With no retries, what the broker had not read still fails.

## franz-go's `Ping` while a broker stops

**How it showed.** A ping asks for the brokers alone, and a stopping broker is left out of that reply. Without idempotence, and with five pings a second, 186 events were stored twice over three stops.
An admin client sends the very same request and then calls each broker, as for a list of groups. A stopping one would refuse the connection, so it cannot be listed.

**Fix.** The reply waits until no broker is stopping, for 1.5 s at most (`holdBackPing`). By then that one has answered what it had read.
These are from the simulation, with the stock client: four runs each, of about 12,000 events and four stops.

| | Before | Now |
|---|---|---|
| Copies in a run | 221 to 269 | 0 |
| Slowest ping | 3 ms | 1.3 s |
| Slowest acknowledgement | 1.2 to 1.3 s | 1.6 to 2.3 s |

**Test.** `TestAPingDoesNotMakeFranzGoHangUpOnAStoppingBroker`, in `test/sim`. It runs the client and counts the events, where it used to look for the stopping broker in a reply.

**Cost.** The table's last two rows, for any franz-go that pings or lists the brokers just then, since the connection does not tell whether it is idempotent. A health check that gives a ping one second can fail once.

## A franz-go that was idle at the drain

**How it showed.** It wrote to the drained broker after the 10 s, and a ping or a listing made it hang up there. Up to 61 of 280 events were stored twice.

**Fix.** It was refused one partition, and the others were stored. Now, from 10 s to five minutes after a drain, all its batches without a sequence number are refused in a connection's first 5.3 s (`turnAwayLateFranzGo`).
So it has nothing there that it could repeat. Listing the drained broker for five minutes instead would keep the tools waiting that look for it to leave.

**Test.** `TestAPingDoesNotMakeAFranzGoThatWasIdleHangUpOnADrainedBroker`, with the stock client. It failed in 4 runs of 5 without the fix, and in none of 30 with it.

**Cost.** Those batches wait for the client's next metadata and use up a retry, as at a change of leader in Kafka. One that may not retry reports them as failed.

## Still open

A ping still does it if a broker takes over 1.5 s to stop (`TestAPingDoesNotMakeFranzGoHangUpOnABrokerThatIsSlowToStop`, which shows it in about one run of three). A longer wait would fail health checks.
So can a ping just after the 10 s, to a franz-go that has begun to write to the drained broker just before.

The waits are bounded. If acknowledgements take seconds, a producer that retries without idempotence can still be reordered, as at any change of leader in Kafka.
