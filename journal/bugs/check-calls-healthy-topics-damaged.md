# `tarn check` called healthy topics damaged

**Who found it.** Independent testing of the operator's tools, of the tables, and of everyday use, each by itself.

**How it showed.** With no fault at all, the check exited 1. It broke promises 54 and 73.

| Topic | The check said | Cause |
|---|---|---|
| Any `compression.type`, or a broker's `--fetch-codec` | "a broker serves a malformed batch", every time | It scanned the fetched bytes without decompressing them. None of those events was compared |
| Compacted | "a broker serves other bytes", in 2 to 20% of runs | A broker may serve dropped rows for 10 s. The check allowed only for a broker that was ahead of it |

**Fix.** The check decompresses each batch, after verifying its checksum. A run with holes that differs is compared again 10 s later, at most twice, and is a violation only if it still differs.

We decided against leaving out the offsets that are holes. That needs no wait, but would pass a broker that serves a deleted key for ever.

**The same mistake elsewhere.** If the index could not be read while a difference was judged, the difference counted as a violation. That is now an error of reading, like any other.

**Cost.** A check that meets a fresh compaction takes 10 s longer, and one that meets a true difference in a compacted file 20 s. `events_compared_with_brokers` now counts only runs that matched.

**Tests.** `TestCheckPassesAHealthyClusterWhateverItsTopicsSettings` runs the check in a loop beside traffic to eleven kinds of topic, and then requires that every stored event is compared. See also `TestDecompressUndoesCompressAndBlessesNoDamage`.

**What the first fix missed.** An independent check of the tests saw one run in ten call a gap in a topic with `compact,delete`. A file had been compacted after the check read it, and had then expired, so no file was left to excuse the gap.
A compacted topic's events that have since expired are now excused too. `TestAGapIsExcusedOnlyInACompactedTopicsPieceThatHasSinceExpired` shows that case; that it was the one seen is inferred.
