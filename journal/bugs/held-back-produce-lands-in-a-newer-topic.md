# A Produce that a cut-off had held back was stored in a topic that was made again

**How it showed.** An independent tester of admin clients found it. librdkafka without idempotence sent to a broker that was cut off for 12 s, and reported a timeout. The topic was deleted and made again.
Then the request came, and its event got offset 0 in the new topic.

**Cause.** Before version 13 a Produce names its topic by name. A batch that [may have waited](order-after-a-pause.md) was refused only if another broker had written to its partition, and the new topic was empty.

**Fix.** A batch without a sequence number is also refused if, since it may have been sent, its topic was created and this broker was out of the routing while another stayed. So nothing is refused on a healthy cluster,
or after all were away in a stall of the catalog. A producer that still wants the batch sends it again.

**Cost.** An older connection that sends such batches to a new topic reads the routing once a second, until it is clear. For up to 130 s after a broker's own absence, a fresh batch for a new topic can be refused
on such a connection, usually for a second. With `retries=0` that fails its events, and so it does with the defaults of kafka-python 2.0.2:
after their leader's pause, a tester saw the first sends to a new topic fail in four runs of five, against none of two before.

**Tests.** `TestAProduceThatMayHaveWaitedThroughAnAbsenceStaysOutOfANewerTopic`, in `internal/api/kafka`, which also has the cases that must not be refused.
At first a batch was taken to be 30 s old at most, and another tester passed the check with a cut-off of 35 s: `TestAProduceMayBeOlderThanItsTopicHoweverLongAgoThatWasMade`.

## Still open

A Produce can be late [without the broker's having been away](late-change-destroys-newer-events.md#still-open), and then looks like any other: `TestAProduceThatTheNetworkHeldBackStaysOutOfANewerTopic` is expected to fail.
Nor is a batch refused if it has `acks=0` or is KafkaJS's or Sarama's, for which a refusal does more harm, or if it is an idempotent producer's first. The topic's age goes by the clock of the broker that created it.

**Tried, and undone.** A batch was also refused, with no absence, if a topic of its name had been deleted since it may have been sent, [as a deletion now is](late-change-destroys-newer-events.md#a-request-that-the-network-held-back).
The test above then passed. But a producer that is merely idle while its topic is made again sends the same bytes at the same time. On a healthy cluster, librdkafka 2.16 then sent 300 events to the new topic, three times:

| | Without the rule | With it |
|---|---|---|
| `retries=0`: failed events | 0, 0, 0 | 38, 48, 49 |
| Defaults: steps back in the order, with no error | 0, 0, 0 | 1, 0, 0 |

That is a wrong answer without any fault, in exchange for one that takes a fault.
