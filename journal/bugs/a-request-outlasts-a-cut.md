# A request that the network held back undid a newer one (narrowed to proxies)

**How it showed.** Independent testing of admin clients and groups found it, several times. A client gave up on a request, and had its work done over another connection.
The request then arrived at a broker that had never [been away](../stale-requests.md). It deleted a newer topic, put an offset or a setting back, or stored an event in a topic that was made again.

**Cause.** A broker knew of its own absences, and not of its clients'.

**The wrong guess.** We had argued that a late request and a fresh one after a silence are the same bytes at the same time, so that any fence refuses healthy clients.
That is true of the bytes, but not of the packets. A client that is merely idle answers keepalives.

**Fix.** Each Kafka and HTTP connection has a keepalive every idle second, and `api/cutoff` notes when none was answered for three. For as long as TCP may take to deliver after that:

| Request | Is refused |
|---|---|
| A change of a topic; of quotas | If that topic, or any quota, has changed since the cut began |
| A change of users or ACLs, or of a topic that its user may not describe; DeleteRecords to the end; the registry's `DELETE` and `PUT` | Always |
| A commit from outside a group, OffsetDelete, DeleteGroups | If another connection has changed that offset or group since the cut began |
| A Produce by name | If its topic was made again since then |

A proxy answers keepalives itself. Behind one, a request that would undo something newer is refused only where its client asks again unseen:

| Request | Clients | How |
|---|---|---|
| DeleteTopics of a topic that was made again | franz-go, Sarama, kafka-python, KafkaJS; Java as before | `NOT_CONTROLLER`, once |
| Those three requests about groups, after nine silent seconds | Java, franz-go | `NOT_COORDINATOR`, and a close |
| A Produce to a topic that was made again | Idempotent ones, but KafkaJS and Sarama | A close |

**Tried, and undone.** At first Java and franz-go were doubted over any connection that was a second old. That failed `TestAdminClientsOfAnyKindMayTakeTurnsAtAnOffset`, and would fail the background commits of two consumers that share a partition.
And at first every change was refused after a cut. Independent testing of the fix saw librdkafka's CreateTopics fail ten seconds after one had healed.

**Two regressions of that narrowing.** Independent testing held back a CreateAcls, deleted that ACL over another connection, and saw the grant land when the cut healed. A deletion without a match writes nothing, so nothing seemed to have changed.
Changes of users and ACLs are always refused again. A change of settings or quotas is written even if it alters nothing.
And a user with AlterConfigs but no Describe was never refused, lest the refusal tell of the topic. To refuse always tells as little. Test: `TestAHeldBackChangeIsRefusedWhereALaterOneCannotBeSeen`.

**Tests.** `TestNoRequestThatTheNetworkHeldBackUndoesANewerOne` drops real packets, and lets TCP deliver them. Also `TestARequestKnowsThatItsClientWasCutOff`, and the three of `conn_remade_test.go`.

**Cost.** Two packets a second for each idle connection, and a system call every two or three seconds for each connection. After a cut, a fresh request of those kinds fails too: for three times the cut's length, and 130 s at most.
franz-go's `Broker.Request` and Java's `commitAsync` do not ask again, and report the refusal. A coordinator remembers who last changed up to half a million offsets, in about 40 MB by arithmetic.

## Why no broker can fence the rest

Take two histories. In one, a proxy takes a request, acknowledges it, answers keepalives, and passes it on later. In the other the client sends it at that later moment. The broker gets the same packets, so it refuses both or takes both.
The only way to learn more is to refuse and see whether the request comes again. librdkafka's and kafka-go's admin calls never do, nor does a producer with `retries=0`, so their healthy calls would fail, [as they did](late-change-destroys-newer-events.md).
If the proxy holds the connection back too, even its age says nothing. A commit or DeleteGroups as the first request of a new connection is what Sarama without `ApiVersions`, and KafkaJS, send in plain use, and [challenging that broke them](k2-old-request-after-a-refusal.md).
