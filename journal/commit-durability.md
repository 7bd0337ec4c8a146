# A group can choose quick commits

**Status:** stands.

**The problem.** A commit takes a PUT, so a consumer that waits for each got 9 a second, where Kafka gives 900. Default KafkaJS was up to 13 s late, and Java's `commitSync` after each poll read 4,100 events a second.

| Option | Outcome |
|---|---|
| Confirm every step by the catalog | A trial gave 177 commits a second, and lost 2 of 300 when the coordinator died with the catalog. Nothing confirmed may be lost by default |
| Do so for the clients that are known to wait | [Built once, and withdrawn](bugs/last-commits-of-kafkajs-and-kafka-go.md) for the same reason |
| **A setting of the group, with a default for the cluster** | Chosen |

## The rule

A group remembers its notes that the bucket may lack. Each has a time from which commits wait for it: at once for a seek or a first commit, and after a second for a step.
A quick commit waits for those that are due, for the group's last milestone, and for the lease. So a step from a rewind that is not yet stored waits too, and no loss skips an event.
A note that was dropped is settled only by the transcript, since later notes may have other partitions.

The trial's 177 came from the 5 ms between a coordinator's transactions. A quick commit that follows its last answer at once now skips that, and its group's rest. Other quick commits keep both,
so that 20,000 automatic committers do not make a transaction each. A coordinator has only one under way, so the catalog sees twelve at most.

## Where the setting lives

| Option | Outcome |
|---|---|
| In the group's head | Any broker gets the request, and its write would fail the coordinator's next. It would also go with the group's expiry. Not built |
| A key for each group, and a watch | A change back to `bucket` would apply only when the watch tells. Not built |
| A flag of the brokers, for the default | Brokers could disagree. Not built |
| **One key, whose revision each transaction of a coordinator compares** | Chosen. It applies from the next commit, with no watch and no further round trip. It holds some thousands of groups |

Settings that cannot be read count as `bucket`.

## Measured

Three brokers and three catalog members on four cores of a busy machine, the `standard` store, one run each, with `bench/commits`.

| | `bucket` | `catalog` |
|---|---|---|
| librdkafka waits for each commit: commits a second | 9 | 620; 384 in two runs while other work shared the cores |
| Java's `commitSync` after each poll: events a second | 4,174 | 98,231 |
| Default KafkaJS, 48 partitions, 50 events a second: p99 | 10.0 s | 0.36 s |
| The same, in a new group's first 15 s | 10.5 s | 4.5 s |

The last row is its 48 first commits, which always wait. Across zones it was only simulated: with 3 ms to the catalog, a consumer gets 252 commits a second.
