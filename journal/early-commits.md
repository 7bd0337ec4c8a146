# A late file gets an early commit

**Status:** stands.

## The problem

At the peak on separate machines (`726abeee`, one run, hosts that took a median of 5%) tables lagged by 8 to 10 s, with peaks of 12 to 13. Means, in seconds:

| Wait for the round | Entries | GET | Encode and check | PUT | Read back | Propose | Wait for the commit | Commit |
|---|---|---|---|---|---|---|---|---|
| 2.5, or 5 for a table in one band | 0.1 | 0.42 | 0.69 | 0.29 | 0.23 | 0.02 | up to 3, or none | 0.3 |

A round took over 2 s in a third of the cases, and over 4 s in 8 of 1,280. The peaks came where bands were taken, which was mostly after the stream itself had stalled. A new deal cost about 1.5 s.

Three things were waits that bought nothing when a table was in trouble:

- **A commit waited for a late band,** until the others' events were 10 s old. That alone missed the target.
- **The fifty small tables had no slack.** They made nearly nine commits in ten, and their median lag was 7.6 s. Their rounds have 5 s of events, and a takeover adds to that.
- **The ration of a third** was [spent on unlucky compactors](overdue-folds.md#the-aim-is-not-met), and the slowest kept its band.

## The options

| Option | Verdict |
|---|---|
| Commit every 1.5 s | Argued. The 2,048 snapshots that a table keeps would no longer cover the grace period |
| Begin all of a table's rounds together | Argued. It saves the wait for the commit, but all compactors of a machine would want its cores at once |
| Run merges on threads of low priority | Argued. Encoding takes 0.69 s for 0.4 s of CPU, so it would gain little, and a starved thread would hold up the collector's pauses |
| **Bring the commit forward for a file whose events would pass 9 s** | Chosen. It replaces the wait, and the report of late bands |

Commits stay at least 1 s apart, and a file that is past the promised lag gets no early one. A table may gain a fifth of the time that passes, so under overload, when every file is late, it makes at most a fifth more snapshots. Committers poll twice a second, for their own tables only.

**A table in one band that takes over about 0.2 MB/s is folded every 2.5 s,** while there are at most 128 topics and compactors are not thrifty. Its usual lag stays the same, since its file now waits for a commit, but an early commit can take that wait back.
At the peak that should cost 36 PUTs a second, of 986. Both are computed.

**Beyond the ration,** another third may lose bands whose rounds take over 5 s. A compactor says so only once the ration is spent. Saying it always made 254 reports in a minute of overload, where 189 are made now.

## In virtual time

The worst lag of each run, in seconds.

| Fault | Before | After |
|---|---|---|
| One slow compactor after another | 9.25 to 9.5 | 9.25 |
| The same, with rounds of 1.7 s | 7.5 to 9 | 8.5 to 9.25 |
| Two of eight compactors are lost, with rounds of 2 s | | 9.25 to 10.75 |
| A compactor hangs once the ration is spent | | 9.25 |

## What repeating the tests found

Each passed its first runs, and then failed when it was repeated.

- **A new committer could not commit early,** so a takeover of the first band gave 10.25 to 10.75 s. **Wrong guess:** that the leeway had run out. Keeping it for the latest files made 15 runs of 40 fail. A backlog now gets no early commit, and a new committer may.
  The test's bound on commits had not allowed for a change of committer, and now does.
- **With one node of eight hung, a table lagged by up to 17.75 s.** A commit met the bad node under six names in a row, and was half again as patient each time. Now only the last two tries are more patient. The worst of 240 runs was then 12.75 s, and that of the old code 13.25 in 120.
- **A compactor that had just been dealt bands took another,** since it was not late yet. A later deal then threw its rounds away. It must now have ended a round of each.
- **A band that had just moved was folded twice in half a second,** which cost a thrifty table a file.

## The compactors' CPU

It is 12.5 µs an event in that run, and the target of 10 is missed. Nine profiles of 20 s, with a retention of 90 s:

| Stage | Share | Why it stays |
|---|---|---|
| Decompress, scan and shred | 26% | Flat: no function has 3% |
| Fold: encode, read back and render | 27% | Half of it is the guard on the only copy |
| Merge: decode once, encode, read back | 32% | Only [copying row groups](encoding-twice.md) removes it, and that breaks the bounds on bytes and SQL |
| The store's client, the transcript, commits and the runtime | 15% | |

zstd is 24% of it all, across the second and third rows. No merge decoded an input twice. Not merging what expires within minutes would give about 8.5 µs in this benchmark. But those tables would keep about a fifth more bytes in several times the files,
and a cluster that keeps a week would gain nothing, so it was not built. A quicker codec than zstd for folded files is the next thing to try. It is a change of format, and sends more bytes.

## What is left

A table still stands if its compactor changes while its newest metadata is on a hung node of the store. A second copy of the metadata, the list and the index's head would double the PUTs of every commit, for a case that takes two faults.
Rebuilding the metadata would end every streaming read of the table.
