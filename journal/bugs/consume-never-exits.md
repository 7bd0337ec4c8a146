# `tarn consume --exit` could wait for ever

**How it showed.** Another member of its `--group` held a partition. The command did not end when that member had committed the partition's end, nor when the events had been deleted.

**Cause.** It ended only once it had itself been given each partition's last offset, or had found a hole there.

**Fix.** After a second without events it also asks for the partitions' starts and the group's commits, and counts what lies before those as read.
It still waits for a member that has not committed.

**Test.** `TestConsumeExitsThoughItsLastEventsGoToAnotherMemberOrAreDeleted`.

**Cost.** Up to two more requests for each second in which it gets nothing.
