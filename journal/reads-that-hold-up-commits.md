# Reads that hold up commits

**Status:** stands.

**The problem.** With `tenfold`'s counts, [every commit took 440 ms](three-times-and-failing.md), from brokers and compactors alike, and every read 700 ms. The catalog made only 900 transactions and 8,200 keys a second.
The goroutine that applies entries computed for 30% of the time, so it was waiting.

Two members' profiles had 4.9 and 6.9 s of 12 in walks over etcd's key index, and under 1.7 s in fetching values. So reads walked over many more keys than they returned.
etcd counts a whole range whatever the limit, under the index's lock, and takes that lock anew for each key that it writes. A page of 2,000 keys out of 400,000 holds it for tens of milliseconds.
A trace of one member's reads at a tenth of the counts showed pages of 64 entries that walked over 27 times what they returned. Which callers did most of it at full size was not traced.

| Option | Verdict |
|---|---|
| Give each caller's pages an end, from a listing of keys | Backups do so for values. The listing is itself paged, and every later caller would have to know |
| etcd's streamed range | It has one range, and Tarn reads many at one revision |
| Keep reads away while entries are applied | Not built: a commit would wait once and not for each key, but still for a whole walk |
| **A member stops at the limit** | One rule for every read, on etcd's public functions. A reply's count is then no total, and nothing reads it |

`BenchmarkCommitsBesideScans`: one member, 154,000 keys and growing, and 4,000 entries a second. Two alternating runs on a machine with a load of 100.

| Callers that read every key | Commits' median, ms | Their p99, ms | Whole reads a second |
|---|---|---|---|
| 1, before | 18, 20 | 66, 114 | 0.27, 0.24 |
| 1, after | 7, 7 | 27, 33 | 0.93, 0.84 |
| 3, before | 30, 34 | 152, 176 | 0.67, 0.64 |
| 3, after | 8, 10 | 33, 42 | 1.87, 1.73 |

A read in reverse still walks over its whole range, which is one band.

**A wrong guess:** that this was the whole cause.

## At full counts: the limit moved, and `tenfold` is still late

Two runs on 85 machines, with five brokers to a machine where the earlier run had two or three, and so no control. Both were late from about the 14th second. The first had not recovered after three minutes, and the second was ended at 40 s. Neither was checked.
Walks over the index fell to 0.3 or 0.4 s of 4 s. The leader's revision still fell behind its followers', and its commits took up to 630 ms while theirs took 15. Three traces of a second each show what its applying goroutine did:

| Of one second, ms | 15 s into the load | 20 s | 32 s |
|---|---|---|---|
| Computing (from a profile of 4 s) | 350 | 330 | 510 |
| Waiting for the watchers' lock, which catching up a late watch holds | 120 | 302 | under 70 |
| For the database's lock, which commits and compaction hold | under 56 | 336 | under 70 |
| For the index's lock | 126 | 40 | 100 |
| All waits for locks | 362 | 697 | 290 |

So no one cause is left. The load began with 2,700 transactions a second, and one goroutine applies them beside every watch and read that clients send to the leader.
The slowness follows the leadership, so members also take it from each other every 10 to 30 s, and each time every watch starts again.
**What stands in the way** is fewer transactions and watches for each band: sequencers that feed their mates, or fewer bands for quiet partitions. Both are redesigns.
