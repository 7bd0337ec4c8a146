# The checks got cheaper, and compactors and catalog stay well short of half the cost

**Status:** stands.

**Problem.** The aim was twice `0abc5be`'s events for a core-second, with [every file read back](read-back.md). Once writes went to few brokers, compactors were the largest cost: side by side in
the fleet's shape, 14.7 µs an event against 9.9. Reading back was a third of their profile, and nearly half of that was rendering. All figures are from a shared machine.

## Compactors

`go test ./bench/fold -bench '/.*/typed' -cpu 1`, 2efa3a3 and c953289 side by side. Medians of three, in µs an event; single runs differed by up to a quarter.

| | app_events | service_calls | driver_positions | order_events |
|---|---|---|---|---|
| Fold | 4.7 → 4.4 | 5.4 → 5.0 | 2.7 → 2.6 | 5.9 → 5.5 |
| Merge of three | 4.2 → 3.5 | 5.0 → 4.0 | 2.4 → 2.1 | 6.5 → 6.2 |
| Decode and render | 1.45 → 1.21 | 1.38 → 1.25 | 0.82 → 0.76 | 1.46 → 1.31 |

| Change | |
|---|---|
| Render in one loop, and move short strings at a fixed size (7c67b37) | Kept |
| Compare each column as it is decoded, render from the vectors that were found equal, and hash a repeated value once (5841b33) | Kept. The three planted bugs of folds, merges and shapes are still caught |
| Keep the transcript's zstd encoder, which the library dropped at each collection (7ca45f5) | Kept. It was 1.5% of a profile |
| Touch each column's next cache lines every 32 rows | **A wrong guess.** The profile blamed the first load of each value, but all eight figures stayed within 3%. Not committed |
| Do not render merged files | Argued. It would save about a fifth of a merge, and miss one that pairs right values with wrong rows |
| Do not merge files that expire within minutes | Argued, [again](table-side-cpu.md): it would help only benchmarks |

## The catalog

We counted its requests by caller. With few writers it had 59 transactions a second and some 390 reads, each of which costs a round of Raft messages.

| Change | |
|---|---|
| Load a committed table with one read, not two (e3a247c) | Kept. It removes 87 of those reads a second. They are the checker's, but any engine saves a round trip |
| A node's seven mirrors poll at the same moment (9561e99) | Kept, so that they share a round. Not measured alone |
| Read past revisions without a round | Written and dropped: about 5% of the reads, for a new argument about members with another history |
| Wider lanes, or one entry for a run of lanes | **Not built.** It changes the stored format of every entry and checkpoint. With 800 lanes and 4,500 keys a second the three members used 1.3 cores, and applying writes was 27% of that |

A spare broker uses about 0.5% of a core, and 2% while it folds for a union read. Nothing was changed there.

## Where that leaves us

`bench/shape`, in µs an event. The saturated pairs ran at the same time, and c953289 broke the promised times in all three; `0abc5be` did in two.

| Machine | Commit | Broker | Compactor | Catalog | Events a core-second | p99 |
|---|---|---|---|---|---|---|
| Mostly idle, one run after the other | `0abc5be` | 28.6 | 7.9 | 5.3 | 23,900 | 472 ms |
| | e3a247c | 9.3 | 11.7 | 4.5 | 39,100 | 289 ms |
| Saturated by others, three pairs | `0abc5be` | 11.6, 16.4, 18.6 | 7.7, 8.9, 9.5 | 1.8, 2.6, 2.8 | 47,300, 35,800, 32,300 | 6.4, 1.4, 0.7 s |
| | c953289 | 21.0, 10.5, 10.5 | 13.4, 14.3, 14.1 | 3.1, 3.0, 3.2 | 26,700, 36,000, 36,000 | 26.7, 2.9, 1.2 s |

So compactors still cost one and a half times what they did. Large row groups came in the same hours, and we did not measure whether their cost is what hides the gains above.

On the idle machine, twice `0abc5be` leaves 21 µs for the whole cluster, of which compactors and catalog take 16. A row is shredded once, encoded twice, decoded three times and rendered twice, and no function has a tenth of that.
What remains is to check less or to merge less, and we chose neither.
