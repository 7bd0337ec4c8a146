# A floor under the rebuilds of `latest`

**Status:** stands. A lost floor now [has a copy, and its failure can end by itself](latest-in-steps.md). Rows [no longer wait for an open transaction](bugs/latest-revives-a-key-behind-an-open-transaction.md) to leave.

## The problem

A key has a row in one partition, and its tombstone or last row leaves another. A rebuild from the history then showed the old row.
[The independent check](erasure-and-latest-from-outside.md) had a test of it, and weighed four things to store.

## The first floor

It lasted until `f02db12b`. Of these options, only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Store nothing, and fail a rebuild if anything has left | Every compacted topic of two partitions would fail after a restore, for good |
| Store a flag that keys have moved, and fail only then | Adding partitions would still end `latest` at the next restore, though the answer was known a moment before |
| Keep tombstones in the table while another partition has the key | Compaction would have to read across bands, and retention cannot wait |
| A floor, and an erased last row always takes its key with it | One rule, but every topic would lose "the one before takes its place" |
| A floor, with the keys of erased rows let through | Wrong: a row, a tombstone that leaves, and a new row that is erased bring the first back |
| **A floor, for rows no later than what has left** | A later row can only have been uncovered by an erasure or a loss, so the history is right about it |

That floor is the offsets of the current rows. It has no keys, so erasure need not find it. It is published with the extracts, by each refresh that has seen a key in two partitions.
An older floor stays sound, since within a partition events leave in their key's order. So a topic whose keys never move has none, and pays nothing.
One with a round-robin producer sorts and uploads its current offsets at each refresh, beside rewriting all its rows. That was not measured.

Backups leave out the topic's key, so floors have names that sort by age, and the sweep spares them while no key names one.
A floor may know events that the table has yet to get again, after a restore or a dropped proposal. A rebuild waits for those until none has come for a minute, or their keys would be missing meanwhile.

## What the first floor could not know

- **Whether an old row's successor was erased or has left,** when both may be so. The key then stays away. The time of what has left is the last commit time of each partition's first file, and of files
  with compacted holes. A partition that has expired altogether gives no bound.
  I guessed that the model test would not meet this. Its own two seeds do not, but others do, since its history is a few files. A second test runs four of those, and lets just such rows be missing.
- **Events that left before they were read,** as before the setting was on. Nothing tells such a topic from one whose keys never moved, so to fail would refuse every compacted topic with a history.
- **A floor that is deleted together with the topic's key.** Either alone is noticed: the floor is read every fifteenth poll, and written again from the extracts. If a rebuild needs one that is damaged, loads fail and say so.

## A reading by a model

It found that the wait ended after a minute even while events kept coming, which a test then showed. That is fixed. One finding was read and not run, and is open: the time of what has left comes from a file's `MaxCommit`,
which compaction may lower to the hour of the surviving rows. Another partition's older row could then come back.

## The second floor

Tests then showed all of those: a lost floor and key, a tombstone that left unread, a row that stayed away after an erasure, and the lowered `MaxCommit`. They have one cause. The first floor
worked out afterwards, from times, what had left. Only the keys of those events can tell, and only while their files exist.

Again only the last row was built.

| Option | Verdict |
|---|---|
| Always show what the plain query shows | A pure function, with no floor. But a deleted key returns when its tombstone leaves, and every expiry needs a rebuild |
| The same, and compaction spares tombstones that still cover a row | DeleteRecords and `retention.bytes` cut one partition, and cannot be refused for good |
| No row ever takes an erased one's place | The simplest, and it ends rebuilds after erasures. But it declares the missing rows right, for all topics, and needs a floor in all of them |
| Keep the first floor, and fail where it is unsure | One erasure of an unrelated row would stop a topic that has any buried row, and the way out revives those |
| A link from each row to its successor in another partition | Exact, but a link for each event of a round-robin producer |
| The table's root lists departed files until they are accounted for | Exact without any wait, but the sweep, backups, restores, repairs and erasure would all have to know of them |
| **List the buried rows, by reading events as they leave** | `latest` is the table's fold without those offsets, however it was reached |

The rule is the one that holds within a partition: an event that expires, or a tombstone that compaction removes, takes its key's earlier rows with it. An erased or lost event takes nothing.

- **Burial.** A floor holds a root. The next one compares the two roots, reads the departed events from the old files, and then the rows that are no later. That runs beside the refreshes, and only a rebuild waits for it.
  A topic whose keys never moved skips all this.
- **Clearance.** The committer lets rows leave only from files that a floor's root has. It goes by files and not offsets, so an event that is erased and then expires is known to have been erased.
  A file is not cleared while a lane still holds an earlier event. An expiry waits for one more look, which is up to 30 s. A proposal waits up to 30 s, and is then dropped, since erasures queue behind it.
- **The root names the floor,** so losing all floors with the key is noticed. A term in the topic tells that from switching it on.
- **Failure.** If a floor is lost, a departed file is gone, or rows leave while `latest` is too large, loads fail until it is switched off and on. Retention goes on meanwhile.

This replaced the sorted offsets of all current rows at each refresh, the bound by time, and the minute's wait after a restore. It is more code than it replaced.

### What it costs

Not measured. Where keys have moved, each commit writes a small floor. Each expiry reads the departed files if the table has an earlier row, and each compaction reads the file before and after, and the table's earlier rows if a tombstone went.
A floor that is lost while no compactor holds it can no longer be made from the extracts, if keys have moved. A lost table file that `latest` has yet to read holds up retention until it is repaired.

### A move that it did not notice

A key that is deleted in one partition and written again in another, over a minute later, is not seen to move, since tombstones are forgotten. If that new row leaves before the tombstone, and the tombstone is then erased or lost,
the deleted row returns, as it does whenever a tombstone is erased. Had other keys moved, it would have stayed away.

The first fix below was taken after all, though nothing has measured what burial costs: it is paid beside the refreshes, and a lost floor is a loud failure with a way out, where this was a silent wrong row.
Topics of one partition, and those without deletes, still pay nothing. A restart counts every stored row as new, so it too marks a topic that has had a delete.

| Option | Verdict |
|---|---|
| **Count as moved any new key that comes after a tombstone was forgotten** | Three lines in `keys.see`. With them the test shows the right rows, and the package's other tests pass. But nearly every topic with deletes then reads its earlier rows whenever compaction removes a tombstone, and fails until it is switched off and on if it loses a floor |
| Bury in every topic of several partitions | Not built. It removes `Moved`, and puts the same costs on all of them |

### What ran

Both model tests passed on 200 further seeds each (`-seeds 200`), with no tolerance. The second remembers what has left. It first failed on one seed, by its own fault:
it removed a tombstone and left the key's earlier row in the same partition, which compaction never does. It now takes those too.

### Wrong guesses

- That `leftMs` only had to be exact. No time says whose successor an event was.
- That a view can always read its table before it clears anything. A restore from an old backup names files that have expired and been swept: the rebuild waited for their expiry, and that for the rebuild. So a floor also says which offsets are settled.
