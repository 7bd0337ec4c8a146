# Making clients follow the routing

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
moved partitions wait once for their requests in flight. [The rolling restart](../docs/benchmarks-fleet.md#failures) shows it at its worst.

**A wrong guess.** That first run had a p99 of 8 s, and the hot broker got the blame. The cause was one of the clients' machines, whose network was
saturated: its connections took 12 to 77 ms to open, against 1 to 12 on the others. A consumer takes 1 MiB of a partition in each round trip, so the one with
the hottest partition (10 MB/s) fell ever further behind.
