# The write path waits for memory, and the catalog for wake-ups

**Status:** stands.

**The problem.** At 750,000 events/s on one machine a broker took 10.9 µs an event, and the catalog 2.3. The aim was a third less for the write path and the catalog.
**It is missed:** the catalog takes about a fifth less, and the write path about a tenth.

Every figure here is from a virtual machine of 32 cores whose other cores were full. Old and new ran at the same moment, unless it says otherwise.

## Where a broker's time went

From eight brokers' profiles, for events of 650 bytes that compress to 200, nearly each in a batch of its own. The floor is an estimate. It takes the codec and the kernel as they are,
checksums at 18 GB/s, and one wait for memory for each copy and each producer's state.

| µs an event | Before | Floor | What is above it |
|---|---|---|---|
| Compress | 1.26 | 1.26 | |
| Read back | 0.81 | 0.6 | Waiting for each batch's digest |
| Build blocks | 0.59 | 0.2 | Waiting for batches and their records |
| Read, check and admit | 1.53 | 0.45 | A copy from the read buffer, and some thirty steps for each request |
| Sequence | 0.57 | 0.15 | Waiting for producers' state; applying what was just drafted |
| Answer, and write replies | 0.7 | 0.2 | Waiting for batches; looking up gaps |
| Join and send the segment, twice | 0.3 | 0.25 | |
| All | 5.8 | 3.1 | |

One miss of the cache cost about 130 ns here. So a load that the next instruction needs was as dear as check-summing the whole event twice.

## Kept in brokers

| Change | Before → after, three times | |
|---|---|---|
| Read all of a block's batches in one loop before building or answering it, and keep the digests side by side | 4,487 → 4,183; 4,483 → 4,389; 4,146 → 3,833 | `BenchmarkFlush`, ns an event |
| Count a claim's newcomers in a reused buffer, and warm a pair's last cache line too | 3,831 → 3,724; 3,503 → 3,414; 4,458 → 4,438 | The same |
| Varints of two bytes without the loop | 258 → 227; 260 → 233; 254 → 232 | `BenchmarkParseOfOneEvent`, in turn |
| A filter in front of a connection's gaps. One that a move has left stays for good, and cost each later batch two look-ups and the clock: 2% of those brokers | 3,610 → 110; 4,732 → 155; 4,470 → 119 | `BenchmarkSuccessesBesideOldGaps`, ns for 16 batches |

The last also looks up a topic's type of timestamp once for each request. That was 0.3% of the profile, and no benchmark shows it.

## The catalog

Three members took 1.7 cores for 220 commits and 320 reads a second, with no broker at all, and 0.2 when idle. So a call costs 3 ms, of which little is work. Half is in the kernel.
A follower's threads were switched 6,000 times a second, and half of that was the runtime's monitor, which sleeps for 20 µs at a time.

Brokers have had [timer slack](a-seats-cpu.md#timer-slack) against that. Here it was switched four times a second in the running members, so that the host's noise fell on all alike:

| Slack | Cores | A commit, p50 / p99, ms | At seven times the load | Commits a second when saturated |
|---|---|---|---|---|
| None | 1.82 | 3.5 / 12.2 | 3.12; 9.4 / 66 | 3,482 |
| **1 ms** | **1.40** | 3.4 / 10.2 | 2.81; 7.7 / 32 | 3,467 |
| 0.5 ms | 1.49 | 3.5 / 9.6 | 2.85; 7.7 / 37 | 3,291 |
| 1 ms for the monitor alone | 1.46 | 3.2 / 10.1 | 2.85; 7.4 / 31 | 3,528 |

**Wrong guesses:** that the monitor must be prompt, to free the processors of threads that wait for the disk. And then that slack slows a busy catalog: in separate runs at 8 and 14 times the load
it had the slower commits six times of eight, once by 332 ms against 17. Switching within one run showed none of that.

## The program's code on huge pages

The heap was on huge pages, but 65 MiB of code and constants were not. Each wake-up runs a little of many functions, so nodes now ask the kernel to collapse those pages.

| Small → huge pages | |
|---|---|
| The catalog alone, cores | 1.32 → 1.21; 1.19 → 1.13; 1.24 → 1.14; 1.35 → 1.33; 1.47 → 1.33; 1.07 → 1.04 |
| A broker at 30,000 events/s, µs an event | 22.8 → 21.9; 18.2 → 18.3; 18.7 → 17.8 |
| Its compactor | 18.9 → 18.4; 18.0 → 14.7; 16.2 → 15.3 |

**The cost** is about 30 MiB more that count as resident in each node, though a machine holds them once. A node with a limit under 1.5 GiB has no room for that, and does not ask.

## Together

One broker at 36,000 events/s, with every answer checked. That leaves out the varints, and a lone broker has no old gaps.

| | Before | After |
|---|---|---|
| Broker, µs an event | 17.4; 16.7; 17.2 | 16.5; 15.2; 17.4 |
| Catalog, cores | 0.62; 0.62; 0.63 | 0.49; 0.50; 0.54 |

In the last run some tables had their first commit later. Until then each load of a table costs several reads of the catalog, and the checker makes a hundred loads a second.

## Not kept

| Option | Result |
|---|---|
| One processor for the catalog | With slack, 1.09 cores against 1.34. But a commit took 9 to 13 ms at times, and a scrub or a compaction would hold up heartbeats. Two gain nothing |
| 4 ms between the rounds of Raft that confirm reads | 1.21 cores against 1.23, and reads take twice as long |
| Committing the catalog's database every second, not every 100 ms | 1.24 against 1.25 |
| Decoding the read-back into memory that is not cleared | 4,109 → 4,039 ns an event, but 1 to 3% slower in five more pairs. The wait for memory only moves into the decoder |
| Reading ahead each record's last line too; every second line; only the first two | 1 to 4% slower in five pairs of six; 4% slower twice; 1% faster twice, which is noise. The first line of a record is nearly all of the wait |
| A lane's view of an entry on the stack | 10% slower in three pairs of large offers, and mixed with small ones |
| Filling the catalog's log files with zeros beforehand | A write and its sync take 100 µs of CPU for 155, in a script. That is 2% of the catalog, for touching files that etcd owns |
| `klauspost/crc32` | No faster. Its AVX-512 code for this polynomial is switched off |
| A profile-guided build | The catalog 0 to 3% slower, and brokers 3 to 5%. Compactors were 5 to 10% faster. It takes nine minutes of CPU to compile |

These were only argued. Requests that point into a shared read buffer would save one copy, 1% of a broker, for counting who uses each buffer. Copying records to their lanes on arrival trades cold reads for cold writes.
Segments without compression would be three times as large, and a PUT takes 21 ms for each MB.

## What stands in the way

- **The codec is a third of the write path,** and the read-back must decode. Nothing faster was found before, and the matcher is already assembly.
- **The rest is flat.** Beside the codec, copies, checksums and the kernel, only the reading ahead of records has over 1% of a broker.
- **The catalog's cost goes by calls and not by events.** About 130 of the 220 commits a second are segments', which cannot wait for company without every event waiting too.
  A third of the reads are the checker's loads of tables. What is left of a call is etcd's own goroutines waking each other.
