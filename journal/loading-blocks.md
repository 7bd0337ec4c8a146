# Loading other brokers' blocks

**Status:** stands.

## The problem

With a writer in each of three zones, two thirds of what a broker serves was written elsewhere. An event waited about 100 ms for its segment's GET, and 30 to 150 for earlier ones.
And under cells one broker has some 150 lanes, which get about 4,000 blocks a second. Loads were counted in blocks, 128 at once for a consumer that was five seconds behind.
At 100 ms each that is 1,280 a second, so **such a consumer never caught up.** A broker that took a seat over had only its own newest entry in each window, so all its consumers began that way.

## Catching up

In simulated time, with 32 lanes, 3,200 blocks a second and a store of 100 ms (`stream/read/tail_test.go`):

| | Before | After |
|---|---|---|
| 10 s behind | At offset 49 of 1,505 after 5 s | Current in 1.9 s |
| 40 s behind, so beyond the window | At 326 of 6,009 after 20 s | Current in 7.5 s |
| A new seat, with consumers 1.5 s behind | 1.65 s, 66 reads of the catalog, 648 GETs | Under 0.2 s, at most 4 reads and 48 GETs |

Four changes did that. They were measured only together, but each row needs another.

- **One loader** for preloads and fetches, with a goroutine for each segment. It bounds GETs and their bytes. The first row needs only this and the next.
- **A lane looks ahead once.** Its twenty partitions come to the same blocks, so a claim on a block ahead belongs to nobody, and the first reader ends it.
  We first meant to let one partition scout for its lane, as a prototype had. But the scout changes from fetch to fetch, so its claims would have stayed until they expired.
- **A band's lanes read their old entries together** (`tails.go`). Each had read the whole band by itself.
- **A window is extended backwards once,** by up to 256 entries, when a consumer is just before it (`recall.go`). A deeper first read would not do: a new seat's own commits begin its windows before any consumer comes.

## The GET's wait

A model of one cell, with the `standard` store, 35 ms of transfer for each call, a commit of 12 ms and a flush every 118 ms. From arrival at the broker to ready, in ms:

| | p50 | p99 | Cost |
|---|---|---|---|
| The GET and its twin begin when the entry is seen | 326 | 458 | |
| They begin when the segment is stored (`sequence.Landed`) | 312 | 439 | A small message to each mate |
| **And a second twin** | **303** | **419** | About $0.0003 a GiB |
| And a third | 298 | 410 | As much again. Not taken |

The early GET had been tried on one machine, and gained nothing. There a commit takes 3 ms. It gains what the commit takes, which was 12 ms on quiet separate machines and 45 to 130 on starved ones.
With it, and one twin, the peak on separate machines showed a mean of 67 ms for `get`, over all blocks, and 31 for `earlier_gets`. The second twin's gain is only modelled.
Sending blocks between zones would remove both waits, for $0.018 a GiB.

## Finding batches

`BenchmarkFetchAtTheTail`, in ns for each partition with one batch. Three runs each, alternately. Its blocks are loaded by the fetch, as a late consumer's are.

| Before | An entry remembers its block's unit | And cursors are pooled, and only compacted topics check dates |
|---|---|---|
| 336 to 372 | 148 to 170 | 123 to 127 |

In a real broker these are mostly cache misses, and a pair of clusters on a crowded machine showed no difference after the first step. At the peak, finding batches was then 2.1% of the brokers' CPU, and decoding the mates' blocks about 6%.
