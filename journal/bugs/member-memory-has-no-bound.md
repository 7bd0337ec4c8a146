# A catalog member's memory had no bound

**How it showed.** In [a long outage of the compactors](../spills.md#memory-through-the-longest-outage) a member reached 11,484 MiB, about 3 GB of it the mapped database.

**Cause.** etcd keeps the last 15,000 Raft entries in memory for slow followers, whatever their size. One can have a MiB, and the collector lets as much garbage gather again.
So rewriting one large key, as checkpoints do in a backlog, costs up to 30 GiB while the database stays small.

**Fix.** Ten times a second a member drops the oldest of those entries beyond 512 MiB (`internal/node/catalog/trim.go`). Like etcd it drops only what a snapshot covers.
etcd has no setting for this, and its count cannot be changed safely while it runs, so the member reaches two unexported fields. If a later etcd lacks them, no member starts, and every test says so.

**Test.** `TestAKeyThatIsRewrittenDoesNotFillTheMembersMemory`, with a bound of 4 MiB. The 45-minute run that first showed it was not repeated.

**Cost.** When entries average over 35 kB, a follower that stalls needs a copy of the database sooner.

## At a start, and while the database is sent

**How it showed.** By reading etcd's code. A member that starts reads all entries after the last snapshot on its disk, and etcd takes one every 10,000 entries, whatever their size.
And a leader dropped no entry while it sent its database, which a follower that is paused never finishes taking.

**Fix.** A member asks etcd for a snapshot on disk after every 512 MiB of entries. While it sends its database, it drops the entries beyond 2 GiB.

**Tests.** `TestAMemberThatStartsDoesNotReadEveryLargeEntry` and `TestALeaderThatSendsItsDatabaseHoldsMoreEntriesButNotAll` fail without it. They count entries; the memory itself was not measured.

**Cost.** One more snapshot for each 512 MiB. A follower is sent the database again if over 2 GiB are written while it takes it.

**What is not counted.** The mapped database, which the quota bounds and the kernel can reclaim. The last hundred entries or two, in each bound. A start has the entries twice for a moment,
and the first on an earlier release's disk still reads up to 10,000.
