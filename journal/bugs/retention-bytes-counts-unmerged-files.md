# `retention.bytes` went by files that were about to shrink

**Found by** independent testing of the core. 2,000 JSON events came at 40 a second, under a limit of 20,000 bytes. About half were deleted, although all of them, once merged, take 9,441 bytes.

**Cause.** A freshly folded small file is mostly overhead for each column, and values that the next file repeats. The starts rose on that size, and the merge then shrank what was left.

**Fix.** The manual lets a partition keep an eighth more, and another 6 MiB of events. That allowance served only for rounding to page groups, and is now also spent on this doubt.
Only files that a merge has made, with at least 6 MiB of events, count as firm. Until those reach the limit, a partition keeps all that the allowance permits (`tally.add`).
No start rises further than it did before.

**Cost.** A partition with a small limit stays near its upper bound: with a limit of a few kilobytes, nothing goes before there are 6 MiB of events.
While it is there, its start may rise at each pass and not once in an eighth, so its oldest file is trimmed more often. That was not measured.

**Tests.** `TestATrickleKeepsItsLimitOnceItIsMerged` and `TestRetentionBytesDoesNotGoByTinyFilesThatAwaitTheirMerge` fail without the fix. `TestWhatIsKeptForFearOfAMergeStaysWithinTheBound` holds it to the upper bound.

## What stayed open

If the unmerged files hold much more than 6 MiB of events and fill the limit, the allowance runs out. With 24 MB of like events in 60 files and a limit of 100,000 bytes, what is left merges to 20,221.
`TestAFastStreamOfLikeEventsKeepsItsLimitOnceItIsMerged` showed it. These were weighed, and the last [was built later](a-merge-shrinks-below-retention-bytes.md):

| Option | Why not |
|---|---|
| Count only merged files | Files wait five to ten minutes for a merge, and the upper bound allows two |
| Charge unmerged files at the ratio of merged ones | A new topic has none, and a change in the events breaks either bound |
| Merge a chain at once when it is over its limit, and decide afterwards | Likely the right fix. It changes the merger's planning, and needs measuring under load. The test must then run a merger |
