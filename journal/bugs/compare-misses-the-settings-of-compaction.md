# Tarn compacted away what Kafka kept, and `tarn compare` said "complete"

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Kafka kept a week of every key by `log.cleaner.min.compaction.lag.ms` in its broker's file, which MirrorMaker does not copy. Within a minute Tarn had 10 of 20,000 events.

**Cause.** The command compared only the policy and retention, and counted Tarn's holes as events.

**Fix.** It compares `min.compaction.lag.ms` and `delete.retention.ms` too, and [looks for each event](compare-counts-in-place-of-reading.md) that they keep, so setting them too late does not pass.
The guide says to put such settings on the old topics before the copy. The dirty ratio and `max.compaction.lag.ms` promise a reader no event, and are not compared.

**Cost.** None beyond that reading.

**Test.** `TestCompareCallsACopyCompleteOnlyIfItIs`, in `internal/cli/client`.
