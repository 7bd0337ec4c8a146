# `tarn consume --group` skipped events between two runs

**How it showed.** An independent tester of the operator's tools found it. With `--from end` or `--from 10m`, a second run left out the events of a partition that had had none in the first, and exited 0.

**Cause.** Only what was printed was committed. Such a partition had no offset, so `--from` was applied to it again.

**Fix.** Before it joins, the command commits its start for each partition that has no offset. A group that has members refuses that, and keeps the starts that its first member chose.

**Cost.** Two more requests at the start, unless `--from` is `start`.

**Test.** `TestAGroupThatBeganAtTheEndSkipsNothingBetweenTwoRuns`, in `test`.
