# A group that was deleted on Kafka kept its offsets on Tarn, and `tarn compare` said "complete"

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A group was deleted during the copy, so that it would read from the start. On Tarn it got none of 50 events.

**Cause.** MirrorMaker deletes no offsets, and the command looked only at those that Kafka has.

**Fix.** It goes through the groups of both sides. In a copied partition, an offset past the log start that only Tarn has is a difference.

**Cost.** The login needs Describe on Tarn's cluster too. A trial's group on Tarn must be deleted, or given to `--ignore`.

**Test.** `TestCompareCallsACopyCompleteOnlyIfItIs`, in `internal/cli/client`.
