# `tarn compare` missed a deleted key of a `compact,delete` topic

**Who found it.** Independent testing of [an earlier fix](compare-counts-in-place-of-reading.md), with a real Kafka and MirrorMaker.

**How it showed.** Kafka removed a tombstone while MirrorMaker was stopped. The key lived on in Tarn, and the copy was called complete.

**Cause.** Keys were not compared at all where the policy has `delete`, since one that only Tarn has may just have expired on Kafka.

**Fix.** Such a key passes only if retention explains it. Kafka's log start must have moved, and the key's last event be past `retention.ms` or, under `retention.bytes`, no newer than Kafka's first event.
Whether that key also had a tombstone, nothing on Kafka tells.

**Cost.** These partitions are read once more on each side. A key that DeleteRecords removed only on Kafka is a difference too, as may be one that `retention.bytes` removed where timestamps are out of order.

**Test.** "the same where keys may expire too" and the next three cases of `TestCompareCallsACopyCompleteOnlyIfItIs`, in `internal/cli/client`.
