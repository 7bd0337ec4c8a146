# A merge left a partition with less than `retention.bytes`

**Found by** the author of [the first fix](retention-bytes-counts-unmerged-files.md). Of 24 MB of like events under a limit of 100,000 bytes, what was left merged to 20,221.

**Cause.** Beyond 6 MiB of events, files that awaited a merge counted at their present size.

**Fix.** The merger tells which files may yet become one. Of each such stretch only the largest counts, since the others may just repeat its values.
A start rises no further than those sizes allow. If the partition is then still over its bound, the merger joins each stretch at its next turn, and the next pass decides on the result.
Passes now come every 30 s, so that both steps fit in the two minutes that the manual allows.

**Not built.** A trial merge in memory needs no word with the merger, but does the same work and throws it away, and the files would stay over the bound.

**Cost.** A chain whose unmerged files pass an eighth of the limit and 6 MiB of one partition has its newest file, of up to 221 MiB, rewritten up to twice a minute. Other chains pay nothing.
No two turns in a row are hurried, or trimming would get no file. One load left 1,486 MB in the bucket where it had left 719 (one run each). While merges fail, a partition keeps too much.

**Tests.** `TestRetentionBytesDeletesNothingThatFitsOnceItIsMerged` runs a whole compactor, and `TestRetentionBytesWaitsForNoMergeAndNoLongLag` holds it to the upper bound.
