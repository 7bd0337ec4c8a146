# `tarn consume --group` skipped events between two runs

**How it showed.** An independent tester of the operator's tools found it. With `--from end` or `--from 10m`, a second run left out the events of a partition that had had none in the first, and exited 0.

**Cause.** Only what was printed was committed. Such a partition had no offset, so `--from` was applied to it again.

**Fix.** When it is assigned a partition that has no offset, the command commits its start, and `--exit` waits for that.
The first fix committed before joining, which a group refuses if it has members. A second tester showed that those may be reading another topic.

**Cost.** Two more requests at each assignment, unless `--from` is `start`. The first commit waits for the bucket, so it fails while the store is away.

**Test.** `TestAGroupThatBeganAtTheEndSkipsNothingBetweenTwoRuns`, in `test`.
