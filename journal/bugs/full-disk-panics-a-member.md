# A catalog member whose disk was full panicked

Found by an independent tester of the stream and the catalog.

**How it showed.** Under load, the disks of members were filled up. They ended with `panic: failed to save snapshot` and a stack trace. Nothing was lost, and writes were back within 2 s of there being room.

**Cause.** etcd cannot go on after a failed write, and ends the process through its logger, by a panic or an exit. While a member prepared its database, that logger dropped everything, so the exit would have had no message.

**Fix.** If the error is a full disk or a used-up quota, the logger says so and exits with status 1. The member still stops, since it must not answer for what it could not store. Any other panic keeps its stack trace.

**Cost.** None.

**Test.** `TestAFullDiskEndsAMemberWithAMessageAndNoPanic`, in `internal/node/catalog`, gives the logger that error. A real full disk needs a mount, so that was tried by hand. The test was later seen to fail without the fix.

A restart on a disk that is still full had [a fault of its own](full-disk-reads-like-damage.md).
