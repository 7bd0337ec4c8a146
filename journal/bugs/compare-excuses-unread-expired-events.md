# `tarn compare` said "complete" though a group would skip events past their retention

**Who found it.** Independent testing of [the fix that brought it in](compare-counts-in-place-of-reading.md), with a real Kafka and MirrorMaker.

**How it showed.** A group had 90 events left to read that were older than `retention.ms`. Kafka still served them, since their segment had fresh ones. Tarn had dropped them.

**Cause.** A group at Tarn's log start was left to the comparison of partitions, which begins at the oldest event that has not expired.

**Fix.** For such a group, the events from its old offset up to that one must be on Tarn too.

**Cost.** An abandoned group can hold up the switch until it is given to `--ignore`. If an event is missing, each run reads Tarn's partition whole for that group.

**Test.** "unread events have expired only on Tarn" in `TestCompareCallsACopyCompleteOnlyIfItIs`, in `internal/cli/client`.
