# `latest` works in bounded steps

**Status:** stands. [What it still lacks](#what-is-left) is below.

## The problem

Single fixes had not ended [the bugs of a large `latest`](bugs/a-large-latest-stops-or-takes-the-memory.md). A refresh had to write all extracts that it touched before one deadline. It read before it reserved.
Tombstones counted against the room for keys. And the one record that the table cannot tell again, the floor, had one copy.

The aim: stored state that is enough by itself, steps that are bounded and outlast a restart, and one version to compare.

## Keeping work through a restart

Only the last row was built. The figures are sums on paper, for 20 GB of rows and 3.8 million keys.

| Option | Verdict |
|---|---|
| A longer deadline | A restart still loses all. In a rebuild with spread updates, each batch of 32 MB rewrites 20 GB |
| Buckets by the key's hash, with stored tombstones | No key stays in memory, so there is no bound on keys. But table files are in offset order, which the rewriter, the merger and erasure rely on. And tombstones are keys, which each erasure must find |
| Position deletes over the extracts | An update would cost its own size. But the planner and `tarn sql` would have to learn them, and an erased row must still be rewritten |
| Publish each extract, and read the batch again after a restart | No new format. But a rebuild cannot put off its rewrites, and an erasure between two steps takes a row whose predecessor has gone already |
| Publish half-done extracts in place of the finished ones | Under steady updates the finished state lasts milliseconds, and loads starve |
| **A draft beside the finished state, with lists of its stale rows** | About five bytes for each stale row, and twice the key while there is one |

- **A round** brings a topic up to one root. **A step** takes in one batch, writes extracts for five seconds at most, and publishes with one compare-and-swap. A usual refresh is one step, and has no draft.
- While batches remain, an extract is written again only once a third of it is stale. So a rebuild writes at most two rows for each that goes stale, and then all once more.
- A step's uploads are safe from the sweep for ten times what they should take, plus twice what the last step took. So a slow machine loses one step, and not all.
- An extract that can gain from a new column is served meanwhile, with that name withheld, as a table's file is.
- **One version.** A load compares the finished state with the root, as before. A draft is never served, and an erasure is not over while one may have its rows.

## Memory

| What | Bound, at the default of 2,816 MiB |
|---|---|
| Keys and tombstones | A tenth: 3.8 million. Tombstones are dropped first, and read again for the keys that need them |
| Batches | A twentieth, reserved before the first GET, at three times their size |
| What a step then reads or writes | Another twentieth. Nobody who holds this waits for the other |

Large reservations leave an eighth free, so small refreshes do not queue behind 500 rebuilds. Extracts grow from 3 to 24 MB as a topic passes 3 GB, so 2,048 of them hold over 20 GB.

A topic is refused if its live keys do not fit beside those of all smaller ones. While it rebuilds it counts as large as its table, so a newcomer that may be huge evicts nobody, and two topics do not take turns.
It goes on [burying](latest-floor.md), which takes no room for keys, and returns once an eighth more than it had would fit. That is not so for Debezium's events in several partitions, whose order only a view with room can tell.

## The floor's second copy

The topic's key has the floor without its root, if that is under 32 KiB. With the root, each commit would write about three times as much to the catalog. The copy holds if no row has left since, and rows do not leave while no compactor has the floor.

If both are lost, or a departed file is, no rebuild can tell what was buried. The floor then begins again, and notes the time. `latest` is rebuilt and kept up, and loads fail for as long as a row from before then is current.
So a topic with retention, or whose keys are all written again, returns by itself with the right rows.

## Figures

One run each, with the whole cluster on two cores of a busy machine.

| | Before | After |
|---|---|---|
| Building 3.8 million keys from 7.6 million events | 28 s, 15.9 million rows written | 32 s, 13.5 million |
| The compactor's peak, of 2,816 MiB | 1,521 MiB | 1,497 MiB |
| A refresh with an update of every thousandth key, three times | 3.8, 6.2, 5.2 s | 3.8, 2.6, 3.5 s |
| 30 topics of 24 MB switched on at once, with 640 MiB | 879 MiB | 525 MiB, of which 521 were reached before |

Independent testing then played two bugs at their first size: sixty topics took 817 MiB of 1,024, where they had taken 1,700, and 700 updates of 2 GB of rows were followed.
A compactor that was killed after writing 17,700 of 25,000 large rows wrote 13,100 more. 20 GB and 500 topics have not been run.

## The model

`TestLatestHasEachKeysLastRowWhateverHappensBetweenItsSteps` stops the compactor after every step, and has erasures, losses and expiry meet drafts. The two older models now run with steps of one extract. None tolerates anything.
All three passed on 40 further seeds (`-seeds 40`).

At once it found that a rebuild of a compacted topic began again after each restart: holes ahead of it looked like a compaction that it had missed. The key now counts the holes that it has known of.

## What is left

| What | How to go on |
|---|---|
| Erasing a key's last row or a tombstone alone reads the whole history | The row before could be anywhere. Take the erased keys from the root before, as `mayHaveADelete` does, and scan for just those. That saves the writing, and only an index of keys saves the reading |
| After losing both the floor and the key, one idle row keeps loads failing. `tarn check` does not report a lost floor | Put the copy into the table's root, which backups have. The committer must then commit for a new floor alone, since the last departure's burial comes after the last commit |
| Spread updates that take over ten seconds to write keep loads failing for as long as they go on | Position deletes. The stale lists are those, but for their format |
| [A change that is over five minutes late](bugs/latest-splits-a-key-whose-schema-is-renamed.md) wins over its successor | Store tombstones, with their places in the database's order |
| A restart reads all extracts before it goes on | Store each one's key hashes beside it. That needs a stored seed |
| A rebuild is refused if the history ever had too many live keys at once | Read it in several passes, by the keys' hash |
| A burial's departed keys, up to a million, and the footers of extracts are in no budget | Reserve the first from the room for keys |
| With no room for tombstones, a file of several partitions is read again for each of its batches | Read the partitions of a file side by side, in the order of their commits |
