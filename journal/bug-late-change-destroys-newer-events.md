# A paused broker made a change that its client had given up on, and destroyed newer events

**How it showed.** An independent tester of the core found it. A librdkafka admin client sent DeleteTopics to a paused broker, timed out, and had another broker do it. The topic was made again, and got 100 events.
When the first broker woke, it deleted the new topic. A late `retention.ms=1000` and a late DeleteRecords to the end did the same, in nine topics of nine.

**Cause.** A broker took a request for fresh whenever it read it. It noticed only if the client had hung up, and librdkafka keeps its connection after a call's timeout.

**Fix.** A broker already [knows when it has been out of the routing, and how early a request may have been sent](bug-order-after-a-pause.md). Before it changes topics, users, ACLs or quotas it now compares the two, on a fresh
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

## Still open

A request can be late without the broker's having been away: a proxy or the client's own network held it back, or the pause was shorter than the lease. After a cut-off it can also find that no other broker has stayed. The registry does not ask the kernel, so it can miss a connection that was opened during a pause and kept,
and a pause can fall between the check and the commit. `TestAChangeThatTheNetworkHeldBackSparesANewerTopic` shows the first, and is expected to fail.

Those bytes are what a client sends that wants the change now, over a connection that has been idle: these requests have no time, and name topics by name. The only defence is to drop every such request once,
which would fail each of librdkafka's admin calls on a healthy cluster. Apache Kafka carries such a request out too. A client that closes its connection after a timeout is safe from a pause, but not from the network.
