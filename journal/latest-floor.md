# A floor under the rebuilds of `latest`

## The problem

A key has a row in one partition, and its tombstone or last row leaves another. A rebuild from the history then showed the old row.
[The independent check](erasure-and-latest-from-outside.md) had a test of it, and weighed four things to store.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Store nothing, and fail a rebuild if anything has left | Every compacted topic of two partitions would fail after a restore, for good |
| Store a flag that keys have moved, and fail only then | Adding partitions would still end `latest` at the next restore, though the answer was known a moment before |
| Keep tombstones in the table while another partition has the key | Compaction would have to read across bands, and retention cannot wait |
| A floor, and an erased last row always takes its key with it | One rule, but every topic would lose "the one before takes its place" |
| A floor, with the keys of erased rows let through | Wrong: a row, a tombstone that leaves, and a new row that is erased bring the first back |
| **A floor, for rows no later than what has left** | A later row can only have been uncovered by an erasure or a loss, so the history is right about it |

The floor is the offsets of the current rows. It has no keys, so erasure need not find it. It is published with the extracts, by each refresh that has seen a key in two partitions.
An older floor stays sound, since within a partition events leave in their key's order. So a topic whose keys never move has none, and pays nothing.
One with a round-robin producer sorts and uploads its current offsets at each refresh, beside rewriting all its rows. That was not measured.

Backups leave out the topic's key, so floors have names that sort by age, and the sweep spares them while no key names one.
A floor may know events that the table has yet to get again, after a restore or a dropped proposal. A rebuild waits for those until none has come for a minute, or their keys would be missing meanwhile.

## What it cannot know

- **Whether an old row's successor was erased or has left,** when both may be so. The key then stays away. The time of what has left is the last commit time of each partition's first file, and of files
  with compacted holes. A partition that has expired altogether gives no bound.
  I guessed that the model test would not meet this. Its own two seeds do not, but others do, since its history is a few files. A second test runs four of those, and lets just such rows be missing.
- **Events that left before they were read,** as before the setting was on. Nothing tells such a topic from one whose keys never moved, so to fail would refuse every compacted topic with a history.
- **A floor that is deleted together with the topic's key.** Either alone is noticed: the floor is read every fifteenth poll, and written again from the extracts. If a rebuild needs one that is damaged, loads fail and say so.

## A reading by a model

It found that the wait ended after a minute even while events kept coming, which a test then showed. That is fixed. One finding was read and not run, and is open: the time of what has left comes from a file's `MaxCommit`,
which compaction may lower to the hour of the surviving rows. Another partition's older row could then come back.
