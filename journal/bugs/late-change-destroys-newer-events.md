# A paused broker made a change that its client had given up on, and destroyed newer events

**How it showed.** An independent tester of the core found it. A librdkafka admin client sent DeleteTopics to a paused broker, timed out, and had another broker do it. The topic was made again, and got 100 events.
When the first broker woke, it deleted the new topic. A late `retention.ms=1000` and a late DeleteRecords to the end did the same, in nine topics of nine.

**Cause.** A broker took a request for fresh whenever it read it. It noticed only if the client had hung up, and librdkafka keeps its connection after a call's timeout.

**Fix.** A broker already [knows when it has been out of the routing, and how early a request may have been sent](order-after-a-pause.md). Before it changes topics, users, ACLs or quotas it now compares the two, on a fresh
reading of the routing. If the request may be the older, it closes the connection, and a client that still wants the change sends it again over a new one. A request for several topics looks again before each, once a second has passed.

**What the first fix got wrong.** A second tester tried it with twelve admin clients.

- KafkaJS opened its connection during the pause, so its request looked new. The kernel knows when it came, and on Linux the broker now asks (`TCP_INFO`). A later request can hide that time, so a connection that has had no reply counts from its opening.
- After a stall of the catalog every broker has usually been away, and a fresh change over an idle connection was dropped: eight of the twelve failed the call. Now a request that the kernel got after the absence is dropped
  only if another broker stayed in the routing throughout, so that the client had one to turn to.
- After a cut-off of 56 s, TCP delivered the request 50 s after the broker was back, beyond the 30 s that were allowed for. For changes that is now 130 s, since TCP's tries are up to two minutes apart.
- The schema registry had no such check, and a timed-out deletion took a newer subject in 12 of 12 runs, though its client had closed the socket. It now answers a `DELETE` or `PUT` over such a connection with 503, and closes it.

**Cost.** One read of the catalog for most such requests. For up to 130 s after a broker's own pause or cut-off, the first change over an older connection to it is dropped, even if it is fresh.
So it is after a stall of the catalog that one broker's lease outlives and another's does not: a third tester saw that after 2 of 20 stalls.
Java, franz-go and Sarama 1.62 send it again. librdkafka, kafka-python, aiokafka, KafkaJS and kafka-go fail that call, and the admin clients of Sarama 1.45 and kafka-python 3.0 may have to be made anew, as after any lost connection.

**Tests.** `TestAChangeThatMayHaveWaitedThroughAnAbsenceIsNotMade`, `TestAChangeIsNotDroppedAfterAllBrokersWereAway` and `TestAChangeStopsBetweenTwoTopicsAfterAnAbsence`, in `internal/api/kafka`,
`TestAChangeOverAConnectionThatWasOpenedDuringAPauseIsNotMade`, in `test/protocol`, `TestAnAbsenceCountsForAsLongAsTCPMayHoldARequestUp`, in `internal/stream/route`,
and `TestAChangeThatMayHaveBeenHeldUpIsRefusedUnlessItRegisters`, in `internal/api/registry`.

`TestAChangeIsDroppedForAsLongAsTCPMayHaveHeldItUp` and `TestADeletionThatWaitedThroughAPauseSparesANewerSubject`, in `test/sim`, show both checks in a whole broker.

## A pause in the middle of a change

**How it showed.** The author found it by reading, and then showed it in the simulation. A broker was paused between its check and its commit. When it woke the commit conflicted, so it planned the change again,
and deleted a newer subject or put back `retention.ms=1000`.

**Fix.** Each commit of such a change now asks first whether the broker has been away while another stayed (`cluster.WithVeto`). Topics, users, ACLs, quotas and schemas are all changed by compare-and-swap,
so a pause just after the question fails that commit, and the next one asks again. The registry also asks the kernel when a connection was opened, as the Kafka API does.

**Tests.** `TestASettingThatWasPausedAtItsCommitUndoesNoLaterOne` and the second case of `TestADeletionThatWaitedThroughAPauseSparesANewerSubject`, in `test/sim`, and `TestAConnectionCountsFromWhenTheKernelTookIt`, in `internal/api/bounded`.

**Cost.** Such a change fails with `REQUEST_TIMED_OUT` or 503, even if its client still waits. One more read of the catalog for a commit that comes a second late, and for each `DELETE` or `PUT` of the registry. One system call for each HTTP connection.

## A request that the network held back

**How it showed.** The broker was never away, and a DeleteTopics came late over a connection that had been idle. It deleted the topic that had been made in the old one's place.
We had argued that the only defence is to drop every request after a silence. But a broker also knows what has happened to the name meanwhile.

**Fix, for Java's client only.** A node remembers when it saw its last few thousand topics go. DeleteTopics, DeleteRecords or a change of settings closes its connection if it names a topic that was deleted and made again since it may have been sent.
A connection that has itself made or deleted a topic since then is spared.

**The attempt that failed.** At first this held for every client, and we wrote that one client could make and delete a name as often as it liked. An independent tester showed that to be false, on a healthy cluster.
A client has connections to several brokers. Sarama, kafka-python and KafkaJS each failed up to four calls in eight rounds of making, changing and deleting one topic. After another client had made the topic again,
librdkafka and kafka-go failed their next call too, and Sarama its next two. That traded a rare fault, which Kafka shares, for failures in plain use, so it was undone for all but Java.
franz-go passed that run, but its `Broker.Request` does not ask again. The same run then had no failure in any of the seven clients.

**Tests.** `TestJavasChangeThatTheNetworkHeldBackSparesANewerTopic`, `TestAnOlderConnectionIsKeptIfItsChangeCanMeanNoOtherTopic` and `TestAnIdleClientThatDoesNotAskAgainMayChangeATopicThatWasMadeAgain`.

**Cost.** On a healthy cluster, Java's admin client can lose its connection at its next change to a topic that was made again. It sends the change again, unless its `retries` is set to 0. Nothing is stored, and the names take about 2 MB at most.

## Still open

A late request is still carried out if the broker was never away, or the pause was shorter than the lease, or after a cut-off no other broker has stayed, and:

- its client is not Java's. `TestAChangeThatTheNetworkHeldBackSparesANewerTopic` shows that, and is expected to fail;
- or its connection was held back with it, so that it comes over a new one. `TestAChangeThatAProxyHeldBackWithItsConnectionSparesANewerTopic` shows that, and is expected to fail;
- or its topic was not made again: it deletes newer events of the same topic, or puts back a setting, a user, an ACL or a quota;
- or it is for the registry.

In the first two cases the bytes and their times are those of a client that wants the change now: these requests have no time, and name topics by name. Apache Kafka carries such a request out too.

Two fixes for the third case were built, and neither was kept. A late request looks like a fresh one over an idle connection, so each also dropped fresh ones, on a healthy cluster.

| What was built | How it failed |
|---|---|
| A node remembers when each topic's settings last changed, and drops a change that may be older, unless its own connection made that one | Two librdkafka 2.16 admin clients took turns at setting one topic's retention. 9 of 20 calls failed with a transport error, and none without the fix |
| Any change of topics, users, ACLs or quotas is dropped after 5 s of silence on its connection, but only for franz-go, which sends it again | `Client.Request` did. `Broker.Request` does not retry, and both of its calls after a silence failed with `EOF` |

The first was not extended to users, ACLs, quotas or the registry, where it would drop fresh changes in the same way. The second was not tried with Java.

A client that closes its connection after a timeout is safe from a pause, but not from the network.
