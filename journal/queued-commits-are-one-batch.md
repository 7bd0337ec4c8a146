# A connection's queued commits are one batch

**Status:** stands.

**The problem.** Consumers that commit in the background, as the manual advised, failed on a healthy cluster. Queued commits [shared a PUT](bugs/queued-commits-time-out.md), but each took a transaction of its own, 5 ms apart.
One of over about 110 partitions needed the memory budget, and so shared nothing. A connection got 170 commits a second, or 8, and heartbeats queued behind them until the member lost its group.

| Option | Outcome |
|---|---|
| Let a large commit claim its memory ahead of its turn | Cures the 8, and not the 170. Not built by itself |
| Begin each commit as it is read, as with Produce | The reading goroutine would have to order commits against OffsetFetch, joins and rights. Not built |
| **A commit takes along all that are queued, and the connection goes on looking while it waits** | Chosen |

A batch is handed to its group under one lock, so it shares one transaction and one note. It has at most 1,024 commits or 32,768 offsets, since the group's other members wait for it.
Once it is stored, each commit keeps only its reply: 1 KiB, and 16 bytes for a partition. It gives back its share of the connection's window, which had room for only 440 commits, or 3,000 a second.
A heartbeat is told to the group when it is looked at, and answered in its turn.

**When the store is away,** a connection holds 16 MiB of replies, or 256 KiB once connections have half of their memory. While it is full, a commit waits one second and not five. So commits fail as fast as they come, and heartbeats are still read.

## Measured

Three brokers and three catalog members on four cores of a busy machine, the `standard` store, one run each. `bench/commits` has the script.

| | Before | After |
|---|---|---|
| librdkafka offers 10,000 commits a second: confirmed a second | 168 | all |
| It offers 20,000 | | all |
| librdkafka commits each of 180,000 events, in a minute | 12,333 confirmed, and it lost its partitions | all |
| Java's `commitAsync` after each poll, 240 partitions, 8,000 events a second | 419 of 671 failed | none of 688; the slowest took 0.3 s |
| The same with 2,000 partitions and KIP-848, at 500 events a second | | none of 1,457; 0.5 s |
| The same through a backlog of 10 million, at 160,000 events a second | | **19 of 20,001 timed out** |

In the simulation, 30,000 commits in three seconds took 300 transactions and 32 PUTs, and the slowest answer 0.25 s.

## What failed

- **Stopping the look at the limit.** A full connection then had room for one commit at a time, and was back at a transaction for each. In an outage with 10,000 commits a second, heartbeats were 26 s late.
  A batch that is begun is now filled, which makes that 5.0 s: the wait of the commit before them.
- **Handing all groups their commits at once.** A commit behind one that was refused for its connection's age was taken, if it was another group's. An existing test caught that under the race detector. Ages are now checked first.
- **Applying each commit whole.** That took 2.4 ms for 2,000 partitions, in the group's one goroutine. Java's replay got 217 commits a second, and 4,973 of 20,001 timed out in its own queue.
  A commit that follows one of the same shape in its batch is now applied only where it differs.

## What is left

Java keeps at most 100 requests under way, and queues the rest for 30 s. So it cannot get more than 100 commits for each PUT's time, by calculation about 500 a second here, whatever the broker does.
The long replay got 317, and asked for more. With `commit.durability=catalog`, one of half the length got 452, and its queue still grew to 6 s, so part of that limit may be the client's own. Kafka was not compared.
