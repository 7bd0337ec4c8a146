# Checking every event without keeping a history

**Status:** stands.

**The problem.** Ten minutes at the peak is 900 million events, each acknowledged once and read at least twice. A recorded
history at 16 bytes an operation would be over 40 GB, and judging it would take longer than the run.

**Options.** Only the last was built; the others were ruled out by arithmetic.

| Design | Memory for that run | Why not |
|---|---|---|
| Record everything, judge afterwards | over 40 GB | Too large; no finding until the end |
| A hash of the event for each offset | 7.2 GB | Large, and says nothing of who sent it or in what order |
| A running hash for each partition | almost none | Cannot judge a reader that starts in the middle, a table file, or an acknowledgement that comes out of order |
| **Sealed events, and 16 bits for each offset** | 2 GB | Chosen |

Each event carries a header with its producer, its number and a hash of all its bytes, so its bytes need no record. What
remains is which event is at which offset, and for that 16 bits do: a bug that misplaces events misplaces more than one.
Order and uniqueness belong to the log, so only an offset's first reader checks them. Because an event is a function of its
id and time, a table row can be compared with the original by making it again.

The header's 16 bytes are made to look random. A plain counter would have compressed to nothing and flattered the stored
bytes per event.

**What it found first.** It was first run against franz-go's `kfake`, and reported two things that are true of it: error
replies carry offset 0, and a producer's first batch can be overtaken when leaders move, after which sequence 0 is refused.

**Cost.** Making an event takes 0.6 to 1.4 µs by topic (`go test -bench Make ./internal/lab/larkfield`, idle machine). The
whole generator used 0.9 cores at 75,000 events/s without tables and 1.2 with them, on a 32-core machine with a load average
of 60 or more. That is 12 to 16 µs an event, against an aim of 5. Some of it does not grow with the rate (comparing 50,000
rows a second was a fifth of one profile), and on 26 machines at full scale it was 16.5 µs, with requests of 2.3 events.
It has been made cheaper since: see [generator-cpu.md](generator-cpu.md).

**Wrong guesses.**

- The producer first recycled every batch's buffer. In time each buffer would have carried the busiest partition's batch and
  kept that size. We then kept only small ones, and since c75dca5 a producer keeps no bytes at all.
- After a lost connection, the producer opened the next one before all the old one's requests had failed, so a second batch
  could overtake a first. Tarn refused those batches, as it must. `kfake` took one, and a test on two cores caught it.
- A fault test required that no event be refused, and failed with 197 refused and no violation. A new franz-go client whose
  first connection is closed takes that for a missing password, and fails all that it holds. The test is unchanged; the stock
  clients now set `AlwaysRetryEOF`.

**Several processes.** At the peak the generator needs over 20 cores and moves 3 GB/s, so it must be spread over machines without changing
what is sent: every producer still writes to all of its topic's partitions.

| Design | Why not |
|---|---|
| A process for each topic | One topic is 40% of the load |
| Each keeps its own marks, and they are compared at the end | Union reads and table lag need the acknowledged ends during the run |
| **A judge for each partition, which is sent the others' acknowledgements** | Chosen, and the only one built. No check had to change |

The consumer groups' assignor gives a partition only to a member in its judge, and a judge skips table files whose bounds lie outside its partitions.
A test lies about offsets to one process, in a topic that only another reads, and requires the violation in everybody's verdict.

At first each judge had one stretch of all partitions, so the replayed topic fell to 4 processes of 16. When the replay began, their live consumers
fell up to 12 s behind. With that topic shared out over all of 26 processes, the p99 is over a second for a few seconds.
