# A member checks each record as etcd reads it

**Status:** partly. The checks stand. A start no longer always takes a copy ([restarts-without-a-copy](restarts-without-a-copy.md)).

## The problem

An outside test changed one byte in one member's database, and restarted the members in turn. In 3 of 6 trials all three ended with that byte, since a
restarting member copied a random donor, and the copy's checksum was made as it was sent. etcd's log has checksums. Its database has none.

Reading etcd showed something worse. Each member decides a compare-and-swap from its own database. A leader with one wrong revision acknowledges a write
that its followers do not make, and from then on numbers its revisions otherwise. `TestALeaderAcknowledgesNoWriteThatOnlyItsDamageAllows` is that case.

## Options

Only the last two were built. The others were argued.

1. **Check each value's envelope.** Some values have none, and a wrong key or revision passes.
2. **Compare two donors' hashes.** With three members that finds a difference and not the culprit. When all start at once there is nobody to ask.
3. **A checksum inside each record**, as an unknown protobuf field. It misses a record that is gone, and old and new members' hashes would no longer agree.
4. **Compare hashes among running members.** Each compaction leaves one for nothing. But it comes 10 to 40 s late, and all that a damaged leader acknowledged meanwhile would be lost in healing it.
   It is kept as a second line, for bad memory and for what an earlier release let in.
5. **Put a guard between etcd's store and its database**. It remembers a checksum for each record, and checks every
   read. It also keeps their sum in the database, so that any file can be verified alone: at a start, as a copy, or as a leader's snapshot.

The store cannot fail a read, so the guard ends the process. That heals too, as every start takes a copy.

Files are verified by 200 lines of our own that read bbolt's pages, since bbolt's own check panics on a goroutine that we cannot guard.
Of all 327,680 one-bit flips of a small database, 102,069 were found, and none of the rest changed a record or a member.

## What it costs

Three members on one quiet machine, `0abc5be` against `1b637b7`, three runs of each, at the catalog's whole budget of 10 MB a second. Medians, with the range.

| | Without | With |
|---|---|---|
| Cores, all three members | 3.96 (3.86 to 4.43) | 4.20 (4.14 to 4.35) |
| A commit's p99, ms | 45 (29 to 46) | 72 (58 to 109) |
| A restart until ready, s, at about 0.5 GB | 4.0 (3.8 to 4.2) | 6.0 (5.3 to 6.1) |

A restart now reads a database three more times: the member's own, the copy as it is given, and the copy as it is taken. We did not find out where the longer tail comes from.

## Beside the earlier release

Its databases have no digest, but its etcd answers for a hash. So its copy needs one more member to agree. If they differ, one of those two is damaged, and so the
restarting member's old disk is not: the donor that contradicts it is the wrong one.

With the real programs, one damaged member and a rolling restart, the damage spread in 4 of 6 trials at `0abc5be`. It spread in none of 6 in an upgrade, of 6 on the way back, and of 6 on this release alone.

## Wrong guesses

- **`KV().Restore` takes any `backend.Backend`, so it can attach the guard.** It can only where etcd calls it, between two applied entries. Beside a write or a lease it deadlocks, and a member
  then never finished starting. Our tests had no leases and missed it. The guard is now put in place through four private fields, whose types are checked at every start. The public way would be to
  do without etcd's `embed` package, and to restart etcd after each snapshot.
- **A member that refuses the leader's snapshot can restart and copy the other member.** It did, and the leader sent the snapshot again, since it remembered how far behind the member had been.
  The member now asks the leader to hand over.
- **A donor that finds itself damaged can just break off.** The receiver then saw only that the other member disagreed with somebody, and waited for ever. The donor now says why.

## What is not covered

- The guard is attached just after etcd opens a database. Records that were verified are checked again then, but those written in between are taken as found.
- etcd's few other keys are checked for their form. A lease's duration can change unnoticed. For the number of the last applied entry, see
  [its own bug](member-bookmarks.md).
- A leader does not check its snapshot before it sends it to a member of the earlier release.
