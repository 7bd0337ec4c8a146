# Lean entries, restarts and resting tables, checked on real processes

**Status:** a record of runs.

**This is a model's check.** A model that wrote none of the code read it, chose the faults and judged the results.
It had half an hour, and four cores of a busy machine, so it judged no speeds. Most cases ran once or a few times.

[Lean entries](lean-entries.md), [restarts without a copy](restarts-without-a-copy.md), [summaries](rolling-forward-by-summaries.md), [resting tables](resting-tables.md)
and [shared changes of topics](changes-of-topics.md) had been tested mostly in simulation. They touch promises 1, 4, 6 to 8, 12, 14, 16 to 18, 34 to 36, 75 to 78, 84, 85, 115 and 139.

**No acknowledged event was lost, doubled or reordered,** except where `--accept-loss` had been given.

## Small loads miss the new code

An entry is lean from about 64 batches, and a summary spares a trailer only beyond the newest 1,024 segments.
So `test/restore/stampers_test.go` has producers that send one event to each of 340 partitions, and retry through any broker. Before each fault one of them goes quiet, and the test sees a lean entry that no checkpoint covers. Afterwards all its batches must get their first offsets.
Two altered builds did the rest: in both every claim is lean, and in the second no segment counts as newest. How many trailers that spared was not counted.

## What ran

The first four rows are kept, in `make test-long`. With `sweep-deletes-a-needed-trailer` planted, two of those tests were run, and both failed.

| Case | Result |
|---|---|
| The sequencer killed or paused, and all brokers killed, amid transactions. A log bucket emptied, or down | Held |
| Segments swept while no broker runs. Restores from the bucket and from a file, also after that sweep | Held |
| One, two or three old disks, or an empty one. Power lost again within 0.7 s of the members' start or readiness. The sequencer paused | Held, also on the altered builds. With three old disks it rolled forward if all nodes had died, and took a restore if they had not |
| 518 topics: first loads of resting tables, with compactors restarted; the sweep; then a restore | Held. Each load had all that was 15 s old |
| 522 topics, and a transaction that kept a table unfolded for 200 s while 805 segments were swept | Held |
| 1,796 changes of topics through random brokers, with brokers and members killed and paused | All three brokers ended with the list of a fresh one. Of 630 answers to a user's mixed creations, 420 were refusals without the right, and none a success without it |
| The named copy of four segments deleted. Retries after retention had taken their events | Held |
| Every copy of a lean entry's segment deleted: folded, unfolded, and before a restore | Earlier producers were held, and new ones served. After `--accept-loss` two retries were stored again, as the manual warns |
| Five scenarios of the outside promise check, on the first altered build | 57 promises held, and none broke |
| `tarn-lab chaos`: seed 1 with damage on the first altered build, seed 2 on the second. The tests of put-back catalogs on the second | No violation |

## Findings

- **The manual's way to give up log buckets no longer worked.** It said to stop the brokers and let tables catch up. But the last trailers are still only in those buckets, so `tarn move` refused, and offered `--accept-missing`.
  It succeeds once the sweep has saved them. By the sweep's constants that takes under five minutes, which the manual now says; the test has a grace period of 2 s. A broker that checkpoints as it drains would spare the wait, and is not built.
- **A lost segment can now stop a band's writes, and not only its reads.** The design says so. In the run with damage nothing was acknowledged for 160 s of dense faults, and lanes lacked a claim for about 90 s of those. There was no run of whole entries beside it.

## Wrong guesses

- That lean entries were why a restore from an old file skipped 22 offsets of each partition, once every backup in the bucket had been deleted. A build without them skipped 28. Neither lost an event, and the account named the holes.
- Two scripts failed by expecting too much. Brokers refuse a bucket that lacks its very newest segment, and a restore that has only the file holds the producers. Both are documented.
