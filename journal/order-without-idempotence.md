# Keeping the order of a producer that has no sequence numbers

**Status:** replaced by [one-writer-for-each-lane](one-writer-for-each-lane.md).

**The problem.** Kafka keeps the order of a Java producer with `enable.idempotence=false` and `retries=0`, because a partition's old leader refuses
what is still in flight. In Tarn both brokers took the batches, and a later one could be committed first, with no fault and no error. It happens whenever
such a client learns of a move, which may be five minutes after the move itself. On `0abc5be`, `TestJavaWithoutIdempotenceOrRetriesKeepsItsOrderAsBrokersComeAndGo` found event 7,853 behind 8,085.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Refuse all that is routed elsewhere, and have the new broker wait for the old one's last commit | Every such producer gets errors at every move, and Tarn moves lanes more often than Kafka moves leaders. A handover can also hang |
| The new broker asks the old one to finish first | It cannot know which broker a client used before. And a batch that is still in the network is missed, so this rests on a clock |
| Relay these batches, as idempotent ones are | The path through the old broker is the longer one, so it makes overtaking likelier. Nor could a relay that failed be repeated |
| **The old broker refuses a batch if its lane has left and another broker has since written to its partition** | Chosen (`stream/ingest/order.go`) |

The old broker finds that out by losing the lane's compare-and-swap, so there is no message, no wait and no stored field. It then reads the routing, which is at least
as new as the one that sent the client away. A partition's only writer reads nothing.

Over nine drains and nine joins, 401 of 42,200 events failed and none was out of order. On `0abc5be`, 375 of 42,400 failed, as a draining broker closes its connections. That is one run of each.

**What it gives up.** An entry does not say which client wrote it, so a producer can be refused for another's write. That costs it what Kafka would: an error, and a new look at the metadata.
A client that cannot leave, behind a load balancer, is served again after five seconds of refusals. With `acks=0` nothing is refused, since that would lose events unheard.

**A wrong guess.** The first rule asked only whether the lane is elsewhere now. A lane can go and come back while one slow upload is under way, so the router also remembers when each returned.

## A new sequencer contested a writer's own entries

In the simulated surge, 32 of 79 runs held an event for 1.2 to 2.1 s. Lanes had moved, and their band's sequencer changed a second later.
The new one cannot tell who wrote the trimmed entries, so it contested every slot, and the old broker refused batches that nobody had overtaken.
The producer then waited until it might ask for metadata. The first guess, that the handover itself was slow, was wrong.

A writer now takes each committed claim that was not contested as proof that nobody else has written up to its revision.
With that alone, 100 runs held no event for over 0.76 s. A lane whose last batch is older than the band's oldest entry can still get one needless refusal.
