# A member that restarted on a full disk gave an error that read like damage

**How it showed.** A tester saw a catalog member whose disk was still full exit with etcd's `unexpected EOF`, which reads like damage. It started once there was room, and nothing was lost.

**Cause.** The last record of its log was torn. etcd copies the whole file, of 64 MB, before it cuts such a record off. It tells only its logger why that failed, and that logger dropped everything.

**Fix.** The reason is now part of the error. Any error that ends a member and names a full disk begins with [the message for a full disk](full-disk-panics-a-member.md). The member still needs room to start.

**Cost.** None.

**Test.** `TestAMemberWhoseLogWasTornByAFullDiskSaysThatItIsFull` tears a real member's log, and points the copy at `/dev/full`.
