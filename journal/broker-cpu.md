# Where the broker's CPU goes

**Status:** partly. Its changes stand. Reading sockets once a flush, which it rejected, was built ([sockets-once-a-flush](sockets-once-a-flush.md)).

A broker cost 10.4 µs an event with 32 cores full. To profile it in that shape on six cores, we gave one broker 110,000
events/s from 400 producers over 2,000 partitions. The machine was busy, so the figures are shares of one 15 s profile each.

| Part | Before | After |
|---|---|---|
| Sockets, in the kernel | 17% | 19% |
| Compressing | 12 to 16% | 16% |
| Joining batches into blocks | 10 to 13% | 7% |
| Sequencing and applying entries | 9% | 4% |
| Waking and parking goroutines | 4 to 7% | 9% |

No other part has 5%. Most of what is not compression is waiting for memory: an event belongs to another partition and
producer than the last, and lies untouched for 50 ms between being checked and being copied.

## Kept

- **Overlapping the misses of a commit** (3493e4f). Reaching a producer's state in a partition takes three loads, each of
  which needs the last. Each step is now taken for all of a block's batches before the next, and a draft's changes are in a
  small table of their own. `BenchmarkCommit`, alternately: 457, 455 and 466 ns a batch before; 190, 347 and 283 after.
- **Building blocks in a reused buffer** (854d738), and copying the result out once. Before, each block was cleared and
  then written at scattered moments, in memory that the cache had not seen.

## Wrong guesses

- The second change first looked like a loss: a tenth of the profile went to clearing a few bytes after each copy. That was
  the heap's first touch of new pages, which in a virtual machine doubles a broker's kernel time for its first 15 s. Profiles now begin after 30.
- Fetches seemed to cost a tenth. Two thirds of that was the replay that happened to run during the profile.

## Not built

Reading sockets only just before a flush would halve the system calls and most wake-ups. It also puts the reading and
checking of a whole flush, some 25 ms, into every event's latency, and the p99 has no room for that.
(That guess was wrong. It is built now: see [sockets-once-a-flush](sockets-once-a-flush.md).)
