# Three broken promises, explained or not

**Status:** a record of runs.

[A check from outside](set-aside/promise-check-of-the-new-features.md) broke promises 20, 30 and 43 once each, with librdkafka, and kept no requests or stacks. Transactions were suspected of all three.

## 20 and 30: a member read offsets 0 and 1 again

Its group had committed 1,822, and a killed broker had just come back.

librdkafka ignores the answer to a ListOffsets that is from before its present assignment. But it also starts its timer to ask again, whatever the partition is doing by then, and goes to the new answer.
The position that it asks for is the old one, from `auto.offset.reset`. Such a request has no deadline, so it can wait in the client for as long as its broker is down.

A relay that holds one ListOffsets back shows this with librdkafka 2.16.1, and with no transaction. The member is given its partition at offset 5.

| Broker | It read |
|---|---|
| Tarn | 5 6 7 0 1 2 3 4 5 6 7 |
| Apache Kafka 4.4.0 | the same |

That the first sighting had this cause is inferred. There the member also found its way back after two events, which this does not show. By the source, `latest` would skip events in the same way; that was not run.

No fix was found. Any outcome of the old request, an error or a closed connection too, starts the timer. And the second request has the bytes of a seek to the beginning. It is [a limit](../docs/reference/limits/wrong-librdkafka-goes-back-after-a-late-look-up.md).

## 43: a transactional producer fell silent

It stopped in mid-transaction as a broker was killed, and its calls' timeouts did not end it. librdkafka's issue 5511 looks just like that: `send_offsets_to_transaction` waits for a broker that has left Metadata.
Brokers [wake such a client](transactions.md#what-else-was-wrong), and did so then too. So either the waking missed, or the cause is another.

It did not recur, on three brokers with a watchdog that would have taken the stacks:

| Run | Producers | Brokers killed | Silent for a minute |
|---|---|---|---|
| A kill every 5 to 12 s | 12 | 88 | 0 |
| Each kill only after all had gone on, and every second one after a pause | 20 | 50 | 0 |

So it is neither reproduced nor explained.
