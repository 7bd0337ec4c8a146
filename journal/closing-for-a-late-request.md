# Closing connections for a request that a proxy may have held back

**Status:** stands.

**The problem.** A proxy can deliver a request after its client gave up, and it then deletes, undoes or feeds something newer. [No request says how old it is](stale-requests.md).
But its connection is often older than what it harms, and [a check](limits-that-no-server-can-fix.md) thought that closing such connections would go unnoticed.

**How we knew.** Tests that were expected to fail.

## Options

Two living clients of one library took turns at one topic, half a second apart and with no fault. They made it, deleted it, changed its retention and produced, in 31 calls.
Tarn had two brokers and Kafka 4.4.0 one, and neither made topics on demand. Each ran once. The cells count the calls that failed.

| Client | Kafka | A: close idle connections | **B: close only for who asks again** |
|---|---|---|---|
| Java 4.4.0, franz-go, KafkaJS 2.2.4, kafka-python 3.0.12 without idempotence | 0 | 0 | 0 |
| librdkafka 2.16.1 | 0 | 0, but `ALL_BROKERS_DOWN` reached its error callback in 5 | 0 |
| librdkafka 2.6.1 | 0 | 0, but the callback had an error in 21 | 0, but the callback had `TRANSPORT` in 2 sends |
| Sarama 1.62.0 | 0 | 3, with `EOF` | 0 |
| kafka-go 0.4.51 | 2 | 9, six with `EOF` | 3 |

kafka-go's failures in the first and last columns are sends that were told of an unknown topic. It is not doubted under B.

- **A.** When a name returns, each broker closes the connections that have been silent since its deletion, except members' and those with `acks=0`. It was built as a throwaway.
  Sarama and kafka-go do not watch an idle socket, so their next call fails however long ago it was closed. It also hits clients that never used the topic, so whoever may make one topic disturbs everybody.
- **Refuse any client's first request that names such a topic** (`da4aead6`). It fails that call of librdkafka's and kafka-go's, which Kafka takes.
- **B** was chosen.

## The rule

A request that may be late is stopped wherever its client asks again unseen.

| Request | What is new |
|---|---|
| Java's change of topics, records, settings, users, ACLs or quotas | After nine seconds of silence it is judged as after a known cut. If it could undo something, its connection is closed |
| A Produce by name, over a connection that is older than its topic | It closes the connection without idempotence too, if the client retries by default. That is Java, librdkafka, franz-go, a Sarama that names itself, and kafka-python 3 |
| Any request of the registry | The reply says `Connection: close`. A new connection must bring its headers within ten seconds, where a kept one had two minutes |

KafkaJS's producer is left out, since it [drops events](kafkajs-lost-events.md) when one broker of a send fails and leaders have moved.
For the registry a shorter idle timeout was argued: it would cross requests of load balancers, which keep connections for a minute. A redirect is not followed by every client.

## What it costs

A handshake for each request of the registry, which was not measured. Most clients cache what they get. A producer that has turned retries off fails the sends that meet the close.

**A wrong guess.** That the close is unseen by all who retry. The calls above took turns, so none had batches in flight. An independent check kept producers busy with one topic while a second, which they also wrote, was made again four times.
librdkafka with `retries=0` failed 18 of the first topic's 4,476 events. kafka-python without idempotence stored 9 of 2,871 twice and 7 out of order, and in another run 2 out of order.
So a connection that has had batches without idempotence is now doubted only after nine seconds of silence, before which its client has given up on nothing. The same run then had no failure, copy or change of order.

## What is left

The clients that do not ask again, a producer without idempotence that gives up within nine seconds, and any client if the proxy opens its connection only as it delivers. Kafka 4.4.0 stored a late event and deleted the newer topic, over an old connection and over a new one.
