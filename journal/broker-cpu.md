# Where the broker's CPU goes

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

## In three zones, on claims

Three brokers took 120,000 events/s over 1,600 partitions, on a busy machine. Of 17 µs an event, a fifth was building, compressing and reading back blocks, 12% fetches, 11% system calls and 10% allocating.
No function had over 5%. Blocks are a third the size in zones, so the compressor's tables alone take 4%, and two thirds of all blocks are fetched and decompressed by each zone.

**Kept:** a paced replay asked for 64 more pieces of each partition in every fetch, and all were refused. It now stops at the first refusal, and blocks are decoded from the GET without a copy.
In one pair of clusters side by side, fetches fell from 7.4 to 4.8 s of CPU, preloading from 3.8 to 3.4, and a broker from 17.3 to 16.6 µs. In a run at half the rate, fetches had only 5% to begin with.

## The whole cluster, against `ed0a052`

`bench/shape --servers … --brokers 3 --compactors 2 --rate 180000 --partitions 2400 --producers 174 --seconds 70`, on 16 cores of an idle machine, alternately, with one generator and store for both. No run broke a promise. The host disturbed the first.

| | Events a core-second, each run | Broker / compactor / catalog, µs, median | Send to consume p99, ms |
|---|---|---|---|
| `ed0a052` | 26,483; 29,317; 29,155 | 12.3 / 15.9 / 6.3 | 594; 510; 474 |
| `dfdcdff9` | 32,531; 33,190; 34,341 | 12.2 / 13.8 / 4.1 | 319; 316; 315 |
| `ed0a052`, three zones | 19,658; 20,777; 20,995 | 20.9 / 17.0 / 10.2 | 672; 570; 577 |
| `dfdcdff9`, three zones | 27,233; 28,353; 28,918 | 16.4 / 14.7 / 4.3 | 450; 454; 442 |

That is 1.14 and 1.36 times, where the aims were 1.5 and 1.7. In one zone a broker costs what it did, and GETs rose from 301 to 406 a second.
Copying each record into its lane's buffer while it is checked, which might save 1.5 µs, was not built.
