# Making clients follow the routing

**Status:** partly. The refusals stand. [cells](cells.md) replaced the planner, and [one-writer-for-each-lane](one-writer-for-each-lane.md) the rules for producers without idempotence.

**The problem.** Any broker serves any partition, so Tarn never had a reason to tell a client to go elsewhere. But clients ask for metadata
only every five minutes, or after an error. The first run on 200 brokers showed what that does. The plan moved lanes off the busy brokers,
and the running clients stayed. Only new ones followed it: restarted producers, and the replay group. So a moved lane had two writers, and its
consumers fetched half its blocks from the store. Nobody was relieved, and a broker that was added would have stood idle for minutes.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Advise a short `metadata.max.age.ms` | Needs every client changed, and 600 producers then ask for thousands of partitions all day |
| Close the connection | Every partition on it waits for a retry, and requests in flight have an unknown outcome |
| Refuse whatever is routed elsewhere, as Kafka does | Makes the routing an authority: while brokers disagree, nobody takes the write |
| Write the batch, and answer with an error | Says that something was not written when it was |
| **Refuse one partition, once, on a connection that was open when its lane left** | Chosen (`api/kafka/moves.go`) |

One error makes a client fetch all its routes again. A client that comes back, or that chose this broker on purpose, is served.
Only a batch with a sequence number is refused, because the batches behind any other would overtake it.

Since moves now take effect, the planner also rests for 25 s after each. Until then the brokers' reports count a moved lane twice or not at all.
That rest is by reasoning; it was not run without.

| 200 brokers, 1.5M events/s | Before (one run of 70 s, `9c77c45`) | After (10 s in the fourth minute of one run) |
|---|---|---|
| Events a second on the busiest broker (the mean is 7,500; one partition has 12,000) | 20,564 | 13,000 |
| Lane conflicts a second, all brokers | about 1,800, going by three median brokers (383 to 759 each in 70 s) | 1.6 |
| Blocks fetched for consumers at the tail, a second | about 1,300, the same way | 0.6 |

The two runs had different seeds, and the first had fewer machines for its clients. The price is a retry for one batch on each connection, and
moved partitions wait once for their requests in flight. [The rolling restart](runs-fleet.md#failures) shows it at its worst.

**A wrong guess.** That first run had a p99 of 8 s, and the hot broker got the blame. The cause was one of the clients' machines, whose network was
saturated: its connections took 12 to 77 ms to open, against 1 to 12 on the others. A consumer takes 1 MiB of a partition in each round trip, so the one with
the hottest partition (10 MB/s) fell ever further behind.

## When to tell

**The problem.** A review traced stock franz-go producers whose partitions waited up to 4.8 s after a move, with no fault. franz-go holds a refused partition back
until it has new metadata, and asks only once in five seconds. With [few writers](few-writers.md), lanes move at every surge and every evening.

| Option | |
|---|---|
| Refuse at once (`0abc5be`) | In `TestASurgeRecruitsSparesAndNoProducerNotices`, a producer that had started two seconds before the move waited 2.9 to 3.1 s, in simulated time |
| Name the new broker in the refusal (KIP-951) | franz-go follows that only with a leader epoch that rises, and Tarn has none. Not built |
| Never refuse, and relay for up to five minutes | The old broker keeps the sockets' work, and each event has one more hop. Not built |
| **Refuse franz-go 5.3 s after the move, and others at once** | 0.72 s in that test. Chosen (290ba09) |

Metadata from after the move has taken the client away already. Any from before it is by then old enough to be replaced. So the wait needs no record of who asked when.

A producer without idempotence used never to be told, since it may not retry. But then a surge of such producers would relieve nobody. So an overloaded broker
refuses one of its partitions, and everything behind that batch, which keeps the order.

`bench/moves/run`: 100 events/s for each client and then 200, 80 partitions each, four brokers, the `standard` store. The doubling made a third broker a writer, and moved 9 of 32 lanes.
One run of each mode, on a machine with a load average of 200. Send to consume, p50 / p99 / longest, in ms. No event was stored twice or out of order.

| Client | Before | The ten seconds with the move | After | Before, with `--writers all` |
|---|---|---|---|---|
| franz-go | 167 / 287 / 325 | 232 / 481 / 686 | 184 / 297 / 322 | 212 / 352 / 408 |
| Java | 176 / 315 / 363 | 202 / 352 / 618 | 198 / 306 / 331 | 216 / 373 / 423 |
| librdkafka | 152 / 228 / 254 | 177 / 301 / 373 | 184 / 310 / 458 | 206 / 343 / 379 |
| Sarama | 526 / 950 / 1,020 | 666 / 1,640 / 2,442 | 672 / 1,096 / 1,215 | 783 / 1,205 / 1,383 |
| kafka-go | 199 / 367 / 487 | 229 / 416 / 559 | 236 / 441 / 677 | 260 / 493 / 619 |
| kafka-python | 177 / 351 / 411 | 208 / 366 / 460 | 212 / 371 / 480 | 232 / 431 / 490 |
| KafkaJS | 266 / 424 / 466 | 343 / 572 / 709 | 346 / 554 / 631 | 307 / 510 / 586 |
| KafkaJS, one partition in a send | 8,812 / 11,987 / 12,339 | 9,130 / 12,133 / 12,318 | 7,677 / 10,905 / 11,440 | 6,002 / 8,001 / 8,043 |

In an earlier run, which moved 18 of 28 lanes, the longest waits were 715 ms for franz-go and for Java, 681 for librdkafka, 1,112 for kafka-go and 3,005 for Sarama.
Sarama has one request in flight, and our program has it wait 500 ms before a retry. The last row is the one client that fewer writers make slower: it sends one request at a time to each.

**A wrong guess.** The wait did nothing at first, because franz-go was not recognised. It opens with a newer ApiVersions than Tarn's, takes the list from the refusal,
and does not ask again. Its name is now read from that first request.

## librdkafka's gap

An independent check found 382 events stored twice, and 18 out of order, from an idempotent librdkafka producer during a rolling upgrade. Nothing was lost. We refuse
batch n on the old connection after the client has already moved the partition, and it sends n+1 to the new broker first. That broker knows of no failure, and
says that the sequence is out of order. librdkafka then starts a new epoch for all its partitions, and any batch whose reply is lost afterwards is stored again.

| Restarts and drains, with `--writers all` and `connections=8` | New epochs | Copies |
|---|---|---|
| `0abc5be`, 11 of them | 15 | 112 |
| 6f2654f, 27 | 30 | 11 |
| With five seconds' patience, 28 | 0 | 0 |

So librdkafka is now told to retry any gap for its first five seconds on a connection. A gap that outlasts them can still start an epoch. The cost is that a producer
which was forgotten after a day hears so five seconds later. Our own checks had missed it, since none had this client, many connections, moves and lost replies at once.
