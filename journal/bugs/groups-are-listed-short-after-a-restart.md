# Admin clients listed only some groups after a broker's restart

**How it showed.** An independent tester of the clients noticed it, and another traced it. After a broker had restarted, long-lived admin clients of librdkafka and kafka-python listed 21 groups of 30, with no error, for five minutes.

**Cause.** Each broker lists its own groups, as in Kafka, and these clients ask only the brokers that they know. A starting broker answered before the catalog listed it.
So a client that had waited at its port got metadata without that very broker, and forgot it.

**Fix.** A starting broker takes up its Kafka connections once it is listed, or after a second. With a trial of that, librdkafka's list stayed short in none of three runs, where it had in all three.

**Test.** `TestARestartedBrokerNamesItselfToAClientThatWaitedAtItsPort`.

**Cost.** A broker that cannot announce itself, as on a full catalog, answers a second later.

## Still open

A client that gets its metadata from another broker while one is away misses that one's groups once they have returned to it, until its next refresh. kafka-python does so at each restart, and with Apache Kafka 4.4.0 too.
A broker cannot know whom else a client asks, and if each listed every group, these clients would show each several times. `TestAClientThatLearnedTheBrokersWhileOneWasAwayListsEveryGroup` is expected to fail.
