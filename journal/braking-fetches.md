# Braking the fetches of a consumer whose commits are backed up

**The problem.** Java keeps 100 requests under way, and fails any that has waited 30 s for its turn. In a replay it commits [faster than that allows](queued-commits-are-one-batch.md).

| Option | Outcome |
|---|---|
| More commits in a round | The client sets the 100, and a round takes a PUT. Shorter rounds only move the limit. Not built |
| Kafka's throttle time | It delays only the connection that carries it, and Java commits over one of its own. Not built |
| Brake at the coordinator alone | Most fetches go to other brokers. Not built |
| **The coordinator tells all brokers, which give that consumer less** | Built. A fetch pauses and gets 16 KiB, and twice as much for each second without a brake |

## Measured

Stock Java, 2,000 partitions, three brokers, on four cores that other tests shared unevenly. One run each, unless two are given.

| | Without | With |
|---|---|---|
| 1.5 million events of 300 bytes, 50 in a poll: slowest commit | 20.9 s | 5.2 and 4.2 s |
| The same: events a second | 13,092 | **6,168 and 5,776** |
| 10 million small events | 132599 events a second; 0 failed; the slowest took 13899 ms | 65318 events a second; 16325 commits, 16323 answered, 0 failed; the slowest took 1641 ms |
| A model of Java in the simulation: longest wait for a turn | 39.6 s | about 2 s |

No commit of stock Java failed in any run, even without the brake.

## What is wrong with it

- **It halves the replay's speed.** The cause was not measured. A guess: after each brake the limit takes many seconds to grow back, and meanwhile the queue is empty. Halving the limit at each brake, and not resetting it, is untried.
- **It cannot take back what was fetched.** A first fetch of small events can cause over 10,000 commits. `TestNoBackgroundCommitTimesOutInJavasOwnQueue` fetches nothing, so it still fails.
- A consumer that brokers see at different addresses is not braked at all of them.
