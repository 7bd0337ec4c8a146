# KafkaJS and the 18 missing events

**Status:** partly. The finding stands. The relay is gone, and KafkaJS is now shown one leader for all partitions ([the bug](bugs/k1-false-retries.md)).

## The problem

In one run of two, `TestClientsCarryOnThroughAKilledBroker/kafkajs` ended with 1,182 of 1,200 events consumed, though every `send`
had resolved. That looked like acknowledged events being lost.

## The cause

KafkaJS keeps a map from broker to response across the retries of one `send`, and retries only to brokers without one. If the dead
broker's partitions move to a broker that has answered, they are never sent, and `send` resolves.

To show it without a race: send one message to each of 60 partitions on three brokers, with one broker paused, and kill that broker
after the other two have answered. `send` resolved with a result for 40 partitions. Our test program had taken "resolved" to mean
that every event was acknowledged, and printed no offsets.

It is not Tarn's replies that do it. Against `kfake`, another implementation of Kafka's protocol, moving one of three brokers'
partitions to a second made a `send` of 60 partitions resolve with 40 as well.

## Options

- **Show KafkaJS new broker ids after a failure**, so that it sees no old response. Not built: KafkaJS does not say what it is, and
  it would then also resend what had succeeded, with new sequences.
- **One partition in each `send`.** A send then has one broker, and its result has the offset.

The program now does the second, and the test checks each event's offset as it does for every other client. The events, their timing,
the kill and the limits are as they were. Three runs of three passed. docs/clients.md warns users.

That left sends which span brokers untested, so `kafkajs-across-brokers` sends as the program first did. It takes as acknowledged only
the partitions in the result, sends the rest again, and has every offset checked. It allows duplicates: by KafkaJS's source, a retry
also resends, with new sequence numbers, what another broker has yet to answer.

## Two causes that were ours

With `connections=80` in its client id, KafkaJS resolved sends for a single partition without having made them. By its source, it shares one broker object among
the ids of an address, and then looks for the partitions of the wrong id. And the refusal that announces [a move](moving-clients.md) can set off the fault above, with no broker dead.

KafkaJS does not name its software, and nearly every other client does. So since 7e0183a a producer with no name is shown no aliases, and is not told of moves.
Its idempotent batches are relayed until it refreshes its metadata.

That recognised only its first connection, and the eased tests hid a loss of our own: see [K1](bugs/k1-false-retries.md).
