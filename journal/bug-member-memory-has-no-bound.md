# A catalog member's memory had no bound

**How it showed.** In [a long outage of the compactors](spills.md#memory-through-the-longest-outage) a member reached 11,484 MiB, about 3 GB of it the mapped database.

**Cause.** etcd keeps the last 15,000 Raft entries in memory for slow followers, whatever their size. One can have a MiB, and the collector lets as much garbage gather again.
So rewriting one large key, as checkpoints do in a backlog, costs up to 30 GiB while the database stays small.

**Fix.** Ten times a second a member drops the oldest of those entries beyond 512 MiB (`internal/node/catalog/trim.go`). It follows etcd's rules: only what a snapshot covers, and nothing while the database
is being sent. etcd has no setting for this, and its count cannot be changed safely while it runs, so the member reaches two unexported fields. If a later etcd lacks them, no member starts, and every test says so.

**Test.** `TestAKeyThatIsRewrittenDoesNotFillTheMembersMemory`, with a bound of 4 MiB. The 45-minute run that first showed it was not repeated.

**Cost.** When entries average over 35 kB, a follower that stalls needs a copy of the database sooner.

**What is not counted.** The mapped database, which the quota bounds and the kernel can reclaim. The entries that arrive while the database is being sent, and for 30 s after.
The last 10,000 entries, which a member reads as it starts. These are by reading etcd's code.
