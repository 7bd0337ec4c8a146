# A transaction committed its events without its offsets

**How it showed.** Independent testing of the core and of the clients each found it, with a stock librdkafka copier in a cooperative group. It sent offset 10, aborted, copied the same inputs again,
and sent 10 from its revoke callback. Every call succeeded, the group stayed at 5, and the next owner copied five inputs again.

**Cause.** A member's last commit was noted when it was staged, and an abort did not take that back. The second try then passed for [a repeat](../repeated-commits.md), which is confirmed without effect. So did a plain commit.

**Fix.** A staged offset becomes its member's last commit only when it is settled as committed. And a transaction's offset is never confirmed without being staged:
a true repeat is staged while it would undo nothing, and is otherwise refused with `ILLEGAL_GENERATION`, at which clients abort.

Two more were found by reading. A repeat that was stored with a member outlived that member's later commits, and now ends with the first.
And offsets whose transaction timed out just as they arrived got `INVALID_TXN_STATE`, which Java takes as fatal. They are now fenced, as a moment later.

**Not chosen.** To go on confirming true repeats in transactions: the application could not tell which of its offsets count. To stage them all, as Kafka does: that takes the owner's offset back.

**Cost.** A transactional application that never drops revoked partitions from its map of offsets now fails, once the next owner has moved on. A coordinator keeps about 50 bytes more for each member and partition. No format has changed.

**Tests.** Those of `stream/group/staged_test.go`, above all `TestAnAbortedOffsetDoesNotPassForOneThatWasStored`.
