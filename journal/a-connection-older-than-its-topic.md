# A connection that is older than its topic

**The problem.** A proxy can deliver a request after its client gave up, and the topic was made again. Only clients that [repeat a request unseen](stale-requests.md) were doubted,
so librdkafka's DeleteTopics deleted the new topic, and a Produce without idempotence landed in it.

**How we knew.** Two tests that were expected to fail. In both, the broker knows that the connection is older than the topic.

## The rule

A request that names a topic which was made again since its connection was opened is refused once, whoever sent it.
A change gets an error, and its repetition is carried out. Java's connection is closed instead, as before, and so is a producer's, once all that it had begun is answered.

| Option | Verdict |
|---|---|
| Doubt only clients that ask again | What there was. It fails no healthy call, and loses a topic |
| Close all older connections when a name returns | Argued, not built. Whoever makes a topic again would disconnect every client of every broker, lose events with `acks=0`, and fail the calls that meet the close |
| **Refuse only the request that names the topic** | Chosen |

## What it costs

A healthy request is the same bytes. So an admin client that does not ask again by itself fails one call, if another connection has made that very topic again. Kafka takes that call.
A producer with no retries fails the sends that were unread. Three tests demanded that such requests pass at once, and now demand the refusal. No stock client was run.

## What is left

- A proxy that opens its connection only as it delivers. Nothing tells that from a new client.
- A Produce with `acks=0`. A close would lose healthy events behind it.
- Settings, users, ACLs, subjects and records of a topic that stayed. The same rule would fail two living clients that take turns.
- One refusal clears a connection for all names that had returned by then.
