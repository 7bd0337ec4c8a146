# The read path's CPU: only small gains

**Status:** a record of runs.

**The problem.** The aim was a third less for answering consumers, the store's client and the rest of a broker. Shares of the brokers' CPU at `77ba9b62`, in one profile each:

| % | Eight brokers on one machine, during a replay | Fourteen seats on separate machines |
|---|---|---|
| Writing replies, to producers too | 7.7 | 5.4 |
| Finding batches | 8.0, about half of it for the replay | 3.0 |
| The rest of a fetch | 2.5 | 3.4 |
| Loading and decoding blocks | 1.5 | 6.2, of which 2.1 is new memory |
| GETs | 1.8 | 3.8, and 1.3 for new connections |
| Sending PUTs | 2.3 | 2.4 |
| Loads of tables | 1.1 | 0.3 |

**The floor** is the kernel's copies: each event goes out twice to consumers, twice to the store, and comes in from it for two mates. Those system calls, and the decoder, are about half of the second column, and the rest is spread over dozens of places. **The aim was missed.**
What follows comes to about 3% of a broker, by the shares above. That sum was not measured, since it is less than the noise between two runs of a cluster.

## Taken

Old and new alternately, on a busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| A fetch finds its partitions in the session by their order, and its bookmarks by lane | `BenchmarkFetchInASession`, µs | 100, 92, 92 | 29, 24, 31 |
| A GET's buffer is not cleared | CPU for a GET of 1 MiB, µs | 1,357; 1,171; 809 | 1,059; 892; 675 |
| Nor is a decoded block's | ps a byte, in blocks of 12 KB | 318, 307, 356 | 274, 322, 318 |
| | of 45 KB | 272, 268, 320 | 237, 262, 263 |
| | of 200 KB | 185, 149, 147 | 125, 126, 131 |
| Looking ahead asks a cache once | CPU to catch up through plans, in simulated time, ms | 2,170; 2,550; 2,658 | 1,155; 1,797; 2,297 |
| | through table files | 861; 1,414; 1,542 | 646; 770; 1,307 |
| A repeated load of a table parses no metadata | Seconds in the REST API in 15 s, on a small broker whose 55 tables are polled | 1.15, 1.23, 1.04 | 0.35, 0.50, 0.40 |

## Not taken

| Option | |
|---|---|
| Send a PUT's body 256 KiB at a time, and not 32 | No gain: 1,734; 2,064 and 1,177 µs a MiB before, and 1,900; 1,557 and 1,172 after. `net/http` hides the body's `WriteTo`, so the copy stays |
| [Make a wide late consumer rest](set-aside/rest-between-collects.patch) between looks | No gain in one pair: 4.4 and 4.6 s in fetches. Most looks came from a consumer that was back for its next megabyte, and waited for no load |
| Use decoded blocks' memory again | Argued only. It is worth about 2% of a seat, and every reply that shares a block would have to be counted |
| Read a lost GET to its end, to keep its connection | Computed only. Without TLS the 660 KB cost more than the new connection. With TLS it should save 3%, and double what a seat downloads |
| Quieten the spares | A spare takes 27 thousandths of a core: a fifth for the scheduler, a tenth each for metrics, Metadata and following the routing, and nothing else over 7% |

## What stands in the way

- **A late fetch lists all that lies ahead, every time.** For 640 partitions that takes 2 to 5 ms, even if it then returns one segment. Listing only what is new would need a record for each consumer and lane.
- **On separate machines a replay pays for touching new memory.** Building and checking batches took 40% of loading page groups there, and 26% here. Page faults are the likely cause.
