# The generator's CPU, and the store's and the catalog's

**Status:** stands.

**The problem.** The peak on 32 cores leaves 21 µs an event for everything, and `tarn load` took 10, the catalog 2.8 and the
stand-in store 1.8 ([benchmarks.md](runs-one-machine.md)). We aimed at 3.5 µs for the generator and 1 for the store, with the
same requests, bytes and checks. **Both aims were missed.**

The machine was busy, and one benchmark varied twofold within a minute. So versions ran at the same time on the same six cores,
each with a cluster of its own, or we compared shares of a profile (`perf`, which shows the kernel too).

## The result

The generators of 3a1e103 and b67aae0, side by side, against brokers of b67aae0 with the same seed:

| | Cores | Largest, MiB | Records a batch | Bytes an event |
|---|---|---|---|---|
| 105,000 events/s, no tables, three runs: before | 0.84, 0.84, 0.84 | 738, 699, 630 | 1.18, 1.16, 1.16 | 221 in segments |
| After | 0.49, 0.48, 0.48 | 225, 197, 202 | 1.16, 1.14, 1.15 | 221 |
| 60,000 events/s with tables, one run: before | 0.73 | 559 | 1.74 | 143 in tables |
| After | 0.51 | 337 | 1.69 | 143 |

That is 8.0 µs before and 4.6 after, without tables. Comparing 50,000 rows a second and loading the tables cost the same at any rate.

On a quiet 32-core machine we measured only 8c60cb4, which is halfway: eight brokers, eight seconds of one run each, in cores.

| | Generator | Store | Catalog | Brokers | Compactors |
|---|---|---|---|---|---|
| Scale 0.55 | 5.8 (7.0 µs) | 1.5 (1.8 µs) | 2.3 | 8.4 | 6.9 |
| Scale 1, with no compactors or tables | 9.3 (6.2 µs) | 0.8 | 2.1 | 13.7 | |

At scale 1, three tenths of the generator was the kernel: 1.1 µs an event to write requests of about 15 events, which over loopback
includes receiving them and waking the broker, and 0.6 to read replies. Making events and batches was 1.5. No other part was over 0.8.

## What was kept

**A producer keeps no bytes** (c75dca5). An event is a function of its id and time. So a producer holds 64 bytes for it, and makes it
when it is sent, again if it is retried, in a buffer that is in the cache. Before, every event was written to memory that had left
the cache, and read back. The queues have no pointers, so the collector skips them.

**The same bytes with fewer branches** (06b8eb5). Words and numbers are stored at their widest and cut; the other serializer's spaces
are put in afterwards. Making an event took 0.56 to 0.80 of the time, by topic and run. We did not use templates or a cheaper random
generator, because now a test can hold a digest of 180,000 events that was taken before the change.

**Writing where the request is made, and settling where the reply is read** (c75dca5). Two goroutines fewer wake for each request.
What the socket will not take at once, and everything under TLS, still goes through a goroutine of its own.

**Judging 32 events at once** (c75dca5, dce6bba). The checks are the same, in loops that let their cache misses overlap.

**A window over each Fetch reply** (763ffae). Each of 128 connections had kept a buffer as large as its largest reply, and decoding
made most of the garbage. That did more harm than its share of the profile: in one run the new pages came slowly, replies grew while
the generator waited, it needed yet more pages, and it spent 39% of its time clearing them with a p99 of 15 s.

## What was taken out again

**A checksum for short inputs**, in AVX2 assembly (`format/crc32c` in b67aae0, removed in f1bcb76), took 52 ns for 400 to 800 bytes against the standard
library's 92, and 65 to 84 against 182 on a busy machine. It agreed with the library at every length. But a broker mostly sums a batch once, so
it saved about 1% there, and three times that much time in the generator. For that, the checker judged brokers with the brokers' own
code, and `make test` never ran it, because it was switched off under the race detector. The figures above were measured with it.

## Wrong guesses

- **Our first prefetches did nothing.** `&q.head` makes Go test `q` for nil by reading from it, which waits for the very line that
  we meant to ask for. Two such instructions were 4.8% of the profile.
- **The first checksum needed AVX-512** (8c60cb4), which the machine for the large runs turned out to lack. It also took 200 ns more
  wherever its masked load reached into an untouched page. The AVX2 one takes 52 ns where that took 46.
- **`GOMAXPROCS=8` for the generator** at scale 1 saved 1.7 cores of 9.3, and raised the p99 from 0.5 to 3.4 s.
- **A generator of 8,239 MiB** was not the generator. `heap.UseHugePages` allocates a large object only to advise the kernel about
  it, and Go clears the whole object if it starts in a page that was used before. So now and then a process began by touching all of
  its limit. Figures for peak memory from before 1065fbe may include that.

## The store

It already sends with `sendfile` and sums each body once. Its cost is in requests more than in bytes: 125 PUTs and 500 GETs a second,
125 MB/s each way, took 0.74 cores. Two thirds of it is the kernel, and nothing but waking and switching threads (22%) has over 4%.

| Tried, side by side, one run each | Cores | |
|---|---|---|
| Writing in whole pieces of 256 KiB or 1 MiB, for larger pages in the cache | 0.73 and 0.81, against 0.74 | no |
| Two threads for Go code instead of six | 0.67, against 0.75 | `tarn up` gives it four |
| Collecting a tenth as often | 0.68, against 0.75 | kept, as 64 MiB of allowed garbage |
| One thread, and collecting a tenth as often | 0.98, against 0.83 with four | no |

Reusing deleted files would save the search that ext4 without a journal makes for an inode. That was 9% on the busy machine but 2% on the
quiet one, and a reader may still have the file open, so we did not build it.

## The catalog

Its profile is etcd's, and flat: applying transactions 18%, the scheduler and its monitor 20%, gRPC 10%, collecting 6%. Compaction
was 17% at scale 0.55, because it reads every key however little it removes. A database that is neither small nor near its quota is
now compacted every 20 s and not every 5; it also gets fewer threads and 192 MiB of allowed garbage (ce9c550). Side by side for 70 s with
16,000 partitions and two brokers: 0.63 cores before and 0.59 after, for 154 MiB more. What is left follows the number of lane entries.

A timer slack of 1 ms halved the share of Go's monitor thread, from 8.7% to 3.7%. It would delay every timer of the process for
a twentieth of a core, so we left it.
