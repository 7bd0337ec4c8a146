# One interface to the write path, and one place that names clients

**Status:** partly. The interface stands. The relay is gone, and package `habit` is now `quirk`.

**The problem.** The Kafka server reached the write path through three methods of the relay, and told it of clients by three flags whose meaning was "KafkaJS" or "Sarama". Some 25 files of the server named a client, and six fields of a connection said which it was.
The write path is to be replaced, and nothing said what a new one must keep.

**The interface** is `ingest.Path`: open an appender for a connection, and append requests. Its comment lists the promises, and package `pathtest` checks them on several brokers in virtual time, knowing only the answers and what a consumer reads.
It fails for each of the four planted bugs of the write path. It does not restore a catalog, and does not make brokers relay to each other.

| Option | Verdict |
|---|---|
| A blocking `Append` that returns results | A goroutine for each request in flight, and order would depend on the scheduler |
| The caller reports each finished request, as before | No allocation, but a duty that any new caller could forget. The relay now wraps the callback, at one small allocation for each request |
| Put the flush's turn in the interface | Only speed depends on it, so it stays a separate, optional hint |

**Habits.** Package `habit` turns a name, a version and the versions of a few requests into a profile of named habits. Other code asks what a client does. A test fails if the server, the writer, the relay or the lanes name one, even in a comment.

**Packages.** The codec and the habits have packages. The connection and the requests share one, and are told apart by their files' names: Produce and Fetch keep state on the connection, so a border between them would export most of its fields.
