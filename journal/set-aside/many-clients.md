# Twenty thousand connections, and a group of two thousand

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## Connections

Each had a read buffer of 32 KiB and a queue of 16 KiB from its start, and counted as 64 KiB. So a default broker held 5,120, and a group of 2,000 stock consumers,
with about four connections each, never formed on one: not in any of three runs.

| Option | Why, or why not |
|---|---|
| Give connections half of the memory | The caches and requests need it |
| No goroutines for an idle connection, and our own poller | It would save the stacks too, and mean writing the connection anew, TLS included |
| Give the buffer back after every request | One more system call for each burst of a busy producer |
| **Begin with 1 KiB and 16 places, grow on need, and give the buffer back after half a second without need** | Chosen |

A connection now takes 19.8 kB, stacks and the client's end of a pipe included (`BenchmarkMemoryOf20000Connections`), and counts as 20 KiB. That alone gives 16,000.
Their share of the memory also went from two sixteenths to three, which gives 24,000 less what their fetch sessions take. TLS still counts as 32 KiB more, so it allows 9,400.

The fixed bound of 10,000 also kept file descriptors free for the store. The bound is now the process's limit less 4,096.
The machine allowed a process 20,000, so real sockets were tried only up to 15,000 (`go run ./bench/counts -connections 15000`). All were answered, and the broker had 322 MiB resident.

## A large group

`go run ./bench/counts -members 2000`: franz-go consumers of 4,000 idle partitions, on one broker. The coordinator needed no change.

| Protocol | Settles after one leaves, s | After one crashes, s | A neighbour's commits meanwhile: median; longest, ms |
|---|---|---|---|
| Cooperative, five runs | 3.4 to 10.6 | 13.2 to 13.5 | 2 to 89; 30 to 976 |
| Eager, one run | 3.4 | 13.3 | 3; 1,756 |
| `consumer`, one run | 2.5 | 48.1 | 3; 100 |

A crash costs the session timeout and one heartbeat. That timeout was 10 s in the classic groups. With `consumer` the broker sets it, to Kafka's 45 s, so **30 s is missed there**, as it is by a classic client with its default.

A wrong guess: that the neighbour's waits of 5 to 11 s, just after the group had formed, were the broker's. In such a run the broker answered all 328 commits within 100 ms.
The 2,000 clients, in the neighbour's own process, were filling its cores and 10 GB.
