# Telling which groups their commits hold back

**Status:** stands.

**The problem.** On the default durability a consumer that waits for its commits falls behind, with no error anywhere. Users had to guess the cause.

| Sign | Also true of |
|---|---|
| Many commits a second | Every consumer that commits in the background |
| Its client spends most of its time waiting for a commit | One that commits after each poll, and keeps up: its p99 is 0.4 s |
| It lags | Every replay |
| **Both of the last two** | Chosen |

A connection is stalled while its commit waits with none behind it, or with 50 of Java's. Java allows 100, of which many are in the sockets. If that is two thirds of five seconds, the coordinator asks where five of its partitions end,
and looks two seconds later whether the group has got there. So only suspects cost a read, one in five seconds each, and sixteen at a time.

The metric names the group until 30 s after the last finding, and the log repeats it every ten minutes. A broker names 200 at most.

**Seen** with stock clients: librdkafka that waits for each commit, Java's `commitSync` and default KafkaJS were named. librdkafka's 20,000 commits a second in the background, and KafkaJS with `catalog`, were not.

**What failed.** At first only the partition that had just been committed was looked at. Java's replay of 2,000 partitions was never named, since it finishes each within the two seconds.

**It can be wrong.** A lagging consumer that commits in the background, but only about once in a PUT's time, looks as if it waited. That was argued, not seen.
