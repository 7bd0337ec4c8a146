# A leaving broker stays until it has answered

**Status:** stands.

**The problem.** franz-go and librdkafka hang up on a broker that Metadata leaves out, and without idempotence they send again what it was about to acknowledge. A broker that stopped or was drained was [listed for some requests and some time](bugs/drain-doubles-and-reorders.md), and four waits and refusals covered the rest.
Each was bounded by a guess at how long leaving takes. So a `Ping` during a slow stop still made copies (56 in 1,260), and a drained broker's extra ids were left out at once.

**The cause.** A stopping broker closed its port first. It could then not be listed for admin clients, which call every broker, and their request is the same bytes as a `Ping`.

| Option | Verdict |
|---|---|
| Longer waits | A `Ping` that takes seconds fails health checks, and any bound can be exceeded |
| Answer first, and give up the lanes afterwards | Not built. Closed clients would be sent straight back, and franz-go would then keep that metadata for five seconds |
| **Keep listening, and stay in every reply, until the old connections have ended** | Chosen (`api/kafka/conn_dismiss.go`, `route.Router.Linger`) |

The broker announces that it is leaving, gives up its lanes, and 0.3 s later answers and closes the connections that it had. Then it ends the announcement, and only after another 0.3 s closes its port. A drain uses the same announcement.
New connections are owed nothing, since their batches are refused. A drained broker refuses only those without a sequence number, and serves a client that stays, as behind a load balancer.

**What each part gains by itself.**

- Listening and being listed ends the copies at a `Ping`, and the `Ping`'s wait of up to 1.5 s.
- Refusing on new connections replaces librdkafka's wait of 2 s for a connection, the turning away of a late franz-go, and five minutes of listing a drained broker.
- Extra ids now follow the list, so a leaving broker keeps them. So does one that has just become a spare, for 30 s.

## Measured

librdkafka 2.16 without idempotence: four producers of 7,000 to 8,000 events each over 60 partitions, through three stops or three drains of three brokers, on a busy machine. No run had a copy. These are the events out of order, for each run.

| | Defaults | `connections=3` | Lists all topics five times a second |
|---|---|---|---|
| `ed0a052`: stops; drains | 0; 0 | 0; 0 | 0; 0 |
| No wait at all: stops; drains | 0; 0 | 0; 0 | 2; 28 |
| The same, and a drain closes no connection early | 0; 0, 0, 1 | 0; 0, 6, 0 | 0; 23, 12, 0 |
| **The same, and a listing waits for the close** | 0, 0, 0; 0, 0, 0 | 0, 0, 1; 0, 0, 0 | 0, 0, 0; 0, 0, 0 |

A producer with `retries=0` was never out of order. It had 214 and 250 events fail on `ed0a052`, and 133 to 284 now.

**A wrong guess.** That all four special cases could go. Being listed prevents copies, but not this: a listing sends the producer to the new broker while the old one has batches that it will never read, and those are sent again only after the close.
So that one wait stays. It now ends with the announcement, after 1.5 s at most.

**What it costs.** A stop takes at least 0.3 s longer, and writes one more deletion to the catalog. A drain writes one key. A producer without idempotence that reconnects to the leaving broker is refused there, and if a refusal is on its way just as it moves, its retry lands behind a later event.
That is probably the single events above. Kafka reorders such a producer at any change of leader. A producer that may not retry has its batches fail there, where it used to be kept waiting.

## A stop during a drain

Measured on a starved machine, with librdkafka over 60 partitions, three brokers, and each drained and then stopped within a second. No run had a copy, or lost an event without an error.
Producers with `retries=0` had none of 110,000 events out of order, and 2.5 to 6.5% failed. Idempotent ones had neither.

Producers that retry without idempotence were reordered in most runs, by up to 265 events of 17,000. So they were on `ed0a052`: 182 and 718 in one run of two.
The wait of librdkafka's handshake at a leaving broker was put back to see if it helps. It does not: 708 events were out of order in three runs with it, and 699 without, so it stays out.
The one case that was traced was a healthy broker's refusal of overtaken batches, as lanes went back to a broker that had been undrained. Kafka reorders those retries too.

## kafka-python discards its last replies

An independent check stopped three brokers in turn, six times, under four producers of kafka-python 3.0.12 without idempotence. The broker answered all that it had read, and still they stored events twice.
That client reads until its socket is empty, and discards what it has read if it meets the end of the stream. Its connections now stay open for a moment after the last reply.

| Pause | Events | Twice | Out of order |
|---|---|---|---|
| None | 7,792 | 66 | 6 |
| None, again | 9,290 | 129 | 47 |
| 20 ms | 8,951 | 0 | 45 |
| **200 ms** | 11,266 | 0 | 48 |

Each row is one run on a busy machine. The first made the pause look like a trade of copies for order, which the second does not bear out. The client puts each failed batch at the head of its queue, so it reverses its own retries.
The longer pause leaves room for a busy client. One that reads nothing for that long still repeats, like any producer without idempotence that misses a reply.
