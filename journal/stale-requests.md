# One rule for requests that their clients have given up on

**Status:** partly. The rule stands. [staleness-is-one-value](staleness-is-one-value.md) and [closing-for-a-late-request](closing-for-a-late-request.md) cover cases that it left.

**The problem.** A request can lie at a broker that is paused or cut off. Its client gives up, has another broker do the work, and goes on.
Carried out then, the request deletes a newer topic, undoes a later commit, or stores an old batch. No Kafka request says how old it is.

Four mechanisms each guessed that age: a backlog estimate with windows of 30 s and 130 s for batches and changes; a doubt about topics that were
made again, for Java alone; and, for offsets, a mark on each connection, with challenges, "homes" and an order among clients outside the group.
Each guess refused healthy requests, and each refusal got an exception for a client that could not take it.

**How we knew.** With no fault, two librdkafka admin clients took turns at one group's offset, and 2 of 8 calls failed with `NOT_COORDINATOR`. KafkaJS dropped seeks after a
reconnect, and was given a rebalance at every reconnect to prevent that. A Sarama with its own client id ran out of retries. Apache Kafka takes all of these requests.

## Options

| Option | Outcome |
|---|---|
| More exceptions | That was the history: [K2](bugs/k2-old-request-after-a-refusal.md), [dropped seeks](bugs/kafkajs-drops-a-seek.md), [late changes](bugs/late-change-destroys-newer-events.md). A commit that a proxy held back and a healthy seek are the same bytes, so it has no end |
| No fence, as in Kafka | Not built. A paused Kafka broker loses its role; a Tarn broker can have any role back at once, so it would carry out what Kafka refuses |
| Check a lease before every request | Not built. It takes a read of the catalog each second from each writer, and stops producers whenever reads are slow |
| **Close what was open through an absence** | Chosen |

## The rule

A broker that was paused for longer than its lease, or was out of the routing while another stayed in it, reads no more from the connections that were open by then.
It answers what it has begun, and closes them. To a client that is a restart. No time window is needed: TCP cannot deliver on a closed connection.

- A pause is seen by the broker's own clock as it wakes, without the catalog (`route/away.go`). A cut-off is seen in the routing.
- That news can be late, so each write looks again: a change before each commit, a group after it was read, a batch before it goes to a topic that is newer than its connection,
  and in `ingest/order.go` when another broker has written its partition.
- A stall of the catalog is no absence. Every lease ends, nobody acts behind another's back, and 200 brokers would drop all their clients at once.
- One fence stays beside it, since it guesses nothing: a member that has committed over one connection is not heard over an older one.

## Wrong guesses

- **Dating an absence from when the broker learns of it.** A franz-go client that connected just as a broker woke was hung up on at `ApiVersions`, which it takes for a missing TLS and does not retry.
  Half a second is now taken off an absence's end. And a connection that waits for a handshake (`ApiVersions`, TLS or SASL) counts from its acceptance, and not from when the kernel took it.
- **Counting a stop as an absence.** A stopping broker withdraws while others stay, but it is awake and has clients to answer.
- **That a restart is harmless to everybody.** A producer with `acks=0` never sends anything again. Through pauses of 1.5, 3 and 5 s, stock librdkafka lost 1,365 of 10,615 events. `ed0a052` lost 0, 0 and, on a starved machine, 1,121 of 5,935.
  Such a producer gives up on nothing, so its connection now stays open, and the same three runs lost 0, 60 and 217. Changes and commits on it are still refused by their own looks, and so is a batch whose topic was made again.
  A connection that has yet to carry such a batch is closed like any other, unless one is the first thing waiting there.
- **That the doubt about Java's late changes could go with the other guesses.** Without it, a DeleteTopics that the network had held back deleted a newer topic that used to be spared.
  It costs that client one reconnect, and fails no call, so it is back (`kafka/conn_remade.go`).

## What it gains, and costs

By itself it ends the failed admin calls (0 of 8, with the same two librdkafka clients), KafkaJS's dropped seeks and extra rebalances, and Sarama's exemption. A healthy broker reads the routing once for each
admin change, and once for each connection and topic that is newer than it.

- A commit or deletion that a proxy or the network holds back, while the broker is never away, was carried out as in Kafka. [A later fix](bugs/a-request-outlasts-a-cut.md) narrows that to proxies.
- After a pause of over two seconds all of a broker's clients reconnect.
- A cut-off that no other broker sat out is still not noticed.
