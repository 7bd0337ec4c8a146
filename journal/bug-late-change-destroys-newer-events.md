# A paused broker made a change that its client had given up on, and destroyed newer events

**How it showed.** An independent tester of the core found it. A librdkafka admin client sent DeleteTopics to a paused broker, timed out, and had another broker do it. The topic was made again, and got 100 events.
When the first broker woke, it deleted the new topic. A late `retention.ms=1000` and a late DeleteRecords to the end did the same, in nine topics of nine.

**Cause.** A broker took a request for fresh whenever it read it. It noticed only if the client had hung up, and librdkafka keeps its connection after a call's timeout.

**Fix.** A broker already [knows when it has been out of the routing, and how early a request may have been sent](bug-order-after-a-pause.md). Before it changes topics, users, ACLs or quotas it now compares the two, on a fresh
reading of the routing. If the request may be the older, it closes the connection, and a client that still wants the change sends it again over a new one. A request for several topics looks again before each, once a second has passed.

**Cost.** One read of the catalog for most such requests. For up to 30 s after a broker has lost its lease, as all do when the catalog stalls, the first change over an older connection is dropped.
Clients that retry on a new connection notice nothing. librdkafka's admin calls do not retry, and fail once.

**Tests.** `TestAChangeThatMayHaveWaitedThroughAnAbsenceIsNotMade` and `TestAChangeStopsBetweenTwoTopicsAfterAnAbsence`, in `internal/api/kafka`.

## Still open

A request can be late without the broker's having been away: a proxy or the client's own network held it back, or the pause was shorter than the lease. It can also come over 30 s after the broker is back,
or the pause can fall between the check and the commit. `TestAChangeThatTheNetworkHeldBackSparesANewerTopic` shows the first, and is expected to fail.

Those bytes are what a client sends that wants the change now, over a connection that has been idle: these requests have no time, and name topics by name. The only defence is to drop every such request once,
which would fail each of librdkafka's admin calls on a healthy cluster. Apache Kafka carries such a request out too. A client that closes its connection after a timeout is safe from most of this.
