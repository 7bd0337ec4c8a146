# A member with a sound disk takes only the entries that it lacks

**Status:** stands.

## The problem

When all three members lost power at the peak, they needed 19 s to have a quorum again. 8 to 11 s of that went on copying 509 MB each.
[Every restart took a copy](member-recovery.md), unless the member's log was exactly the freshest, and under load few are. The copy was also served by a running etcd.
So the freshest member first opened its own database, then the others copied, and then they opened theirs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Start from the own disk if a majority's logs are no fresher | Which disks are old cannot be known. An old disk and a slow one are a majority |
| Start at once, and hold votes back until Raft has caught the member up | It means filtering etcd's peer protocol, and a leader that remembers how far the member had got makes it panic |
| Copy only the pages that differ | Two members' files share no layout |
| **Append the donor's entries to the own log, before etcd starts** | |

## The choice

The member ends up with what a copy gave it: a log up to the donor's barrier, or up to the freshest log's end, the highest term, and a spent vote. So the argument is the old one.
What is new is that the own database and the older entries are kept. That needs three things, and otherwise the member copies.

- **The database passes its digest and has a bookmark,** as for a member that keeps the freshest log. No earlier process may have seen damage on it, even damage that no check finds now.
- **The two logs are of one history.** Term and index do not show that, since a catalog whose disks were all put back uses its terms again. So the donor's entries begin at the member's newest committed request, whose bytes have an id, and those must be equal.
- **The donor still has those entries:** 15,000 with a leader, and those since its last snapshot without one.

An override still copies. It must seal the log before the disk counts as good, and only an installed folder does both at once.

Three more things were in the way.

- **A member dropped its report as it began to open etcd,** so the others waited for that. It now keeps its report and its log until etcd starts. It has promised nothing until then.
- **Each member that had found nobody serving wrote an incarnation,** and each one makes all nodes join again. Copies had hidden that, since the last member came so late that it found the others serving.
  Now an incarnation counts if it was written after all that the member recovered, and the write compares the old one.
- **The disk was read too often.** Log and database are now verified side by side, the log is read once less, the database is opened only if something in it must change, and the search for clusters copies no values.

## What it gains

`BenchmarkRestartOfAll` kills all members under 10 MB of writes a second, at 445 MB. They shared eight cores and one disk of a machine that ran other clusters on its other cores. Three alternate runs of each.

| Seconds | Before | After |
|---|---|---|
| All restart: the first write | 4.3, 5.3, 4.6 | 3.6, 3.6, 3.9 |
| All restart: all are ready | 4.5, 10.0, 4.7 | 3.7, 3.6, 3.9 |
| One restarts, without load | 4.5, 3.8, 4.8 | 3.2, 3.0, 3.1 |

The benchmark flatters the old code. Its copies go over loopback, and members that are killed on one machine mostly have equal logs: it seems that only the run of 10.0 s copied.
The changes were not timed one by one. [The phases](catalog-outages.md) were timed later. The peak has not been run again.

## Tests

No test of old or damaged disks was changed. Those that put a disk back now take the new path, `TestNothingAcknowledgedIsLostWhileMembersAndDisksComeAndGo` among them.
`TestNoMemberStartsWithoutEveryCommittedEntryAndTerm` also draws the new step. The new tests are in `extend_test.go`.

## Wrong guesses

Both were found by reading, before any run.

- **That one barrier is enough.** etcd counts an entry as committed before it is in the log in memory, where a deposed leader's may still be in its place. A second barrier shows that the first has got there.
- **That an incarnation is new if a later entry holds its bytes.** Every node's commit compares the old one, and so holds those. It must be a write.

## What is left

- A rolling restart no longer replaces every database. Damage that came in under an earlier release is found only by comparing hashes.
- A member that was away for over 15,000 entries still copies.
- Every start still reads the whole database several times. No run had a slow disk with a cold page cache, as after a real loss of power.
