# One writer for each lane, recorded in the log

**Status:** stands.

**The problem.** A batch without sequence numbers keeps its order only while its producer uses one broker. [The first guard](order-without-idempotence.md) let each broker judge
by its own routing whether such a batch might have been overtaken. Each case that it missed got a rule with a clock: [a pause](bugs/order-after-a-pause.md), [a restart](bugs/order-after-a-restart.md),
[a second move](bugs/order-at-a-second-move.md), [brokers that disagree](bugs/disagreeing-brokers-reorder-a-producer.md). Each rule refused some healthy client, which was then exempted.

**How we knew.** Three tests were expected to fail. A client that stayed through five seconds of refusals, one that spoke Kafka 2.0's protocol, and any lane that two zones wrote, were reordered with no error.

## The rule

Every entry of a band names one writer for each lane and *audience* (`lane/writers.go`). An audience is the clients that are shown the same leaders: a zone, as a rule.
A batch is stored only through that writer, and only if no other has written since it arrived. The sequencer decides that from positions alone.

A broker becomes the writer when a batch comes to it and a fresh reading of the routing agrees. Until then the old writer goes on, so a move by itself refuses nothing.

Each entry repeats the writers, as it repeats where partitions end. So checkpoints, trimming, a new sequencer and a roll-forward need no code for them. A band with only idempotent producers has none, and its entries are the same bytes as before.
A restore begins with none: no batch of the old cluster can reach the new one.

## Options

| Option | Outcome |
|---|---|
| More exceptions | That was the history |
| Take each lane as soon as the routing moves it, as Kafka does | Argued, not built. Every producer without idempotence is refused at every move and drain. Brokers would also have to read each band that they gain, to learn that it has only idempotent producers |
| Take it with the first batch, and judge that by the committed log | Built first. While others keep the old writer busy, something is always committed after the batch arrived, so it is refused. franz-go has just asked for metadata, and waits five seconds. The simulated surge held an event for over 1.2 s in 10 runs of 10, and for 5.5 s in the one that was read |
| **The same, and tell the sequencer as the batch arrives** | Chosen. `Take` shuts the old writer out, and the answer says how far it had got. The surge passed 10 runs of 10 |
| A writer for each client | Not built. Client ids are shared, addresses differ between brokers, and the entry would have no bound |
| Close every connection that wrote a lane before it left and came back | Built, and narrowed. It is exact, but by reading, franz-go would wait its five seconds in plain use. It now applies if the broker has left the connection unread for half a second, or has lapsed |

One bound on time remains. What a broker learns within 100 ms counts as known at the batch's arrival. Without that, a lane could never change hands without a refusal.

## Clients that are shown one leader

KafkaJS [must be shown one broker](bugs/k1-false-retries.md) for all partitions, so by the plain rule it would be refused for ever. Its leader was chosen by its host, id and topics, which the broker that gets a batch cannot repeat.
It is now chosen by zone and client id, in 32 groups, and each group is an audience. The host is left out because a load balancer or a second address family changes it.
**The cost:** processes with one id use one broker in each zone, where they were spread, and a consumer's broker may have to read from the store.

A Produce of version 6 or below, from a client with no name, does not say whether its sender was shown one leader. Those have 32 audiences of their own, and either leader may take their lanes.
Two such clients of different protocols, in one group and lane, can refuse each other. That was not run.

## What it gives up

- A producer without idempotence that cannot reach the leader is refused, as in Kafka. It used to be served after five seconds.
- With `acks=0` nothing is refused. Kafka drops such a batch and closes the connection, and kafka-go sends without acks by default. Late is better than lost.
- A batch that the network holds while its lane leaves and comes back lands late, as in Kafka. That is by reading Kafka's rule; Kafka was not run.
- A client changes audience when its zone gets its first broker ever. [Guarding that](bugs/a-new-zone-reorders-a-producer.md) can cost it a refusal.

## Measured

Real processes, on four cores of a busy machine. Two producers of each kind, in a zone and in none, wrote 60 partitions through a drain, two kills, an empty zone and two returns.
They had retries on: their defaults, but for kafka-go's 30 and Sarama's 50. None failed an event. One run each:

| Client, without idempotence | Events | Copies | Behind a later one |
|---|---|---|---|
| librdkafka | 2,900 | 0 | 1, which a retry allows |
| kafka-python | 2,950 | 10 | 0 |
| KafkaJS | 3,000 | 0 | 0 |
| Sarama, which the test in CI leaves out | 3,100 | 0 | 0 |
| kafka-go, all in no zone | 2,900 | 0 | 0 |

Java with no retries, over nine drains and nine joins, failed 463 of 52,900 events and had none out of order. The first guard failed 401 of 42,200.

`TestNoRoutingAndNoDelayAfterArrivalReordersAProducer` plays 2,000 histories in which each broker believes what it likes of the routing. The cost at 200 brokers was only argued: a broker that is not yet a lane's writer reads
the band's newest entry and the routing at most 20 times a second for that lane, for the few hundred milliseconds of a move. A slow producer's broker reads the entry once for each batch.
