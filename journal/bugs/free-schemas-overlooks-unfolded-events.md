# `tarn limits free-schemas` removed schemas that tables had yet to use

**Found by** independent testing of the operator's tools. Events named a new version, and the command removed it before they were folded. It broke promise 106.

**Cause.** It went by the stored layouts, which know nothing of the tail.

**Fix.** With `--yes` it first waits until every table has the events from before it began. After a minute it gives up, and removes nothing.
Keeping only the schemas of topics that are behind would not do, since any event can name any schema.

It also keeps a subject's erased Protobuf versions. Removing one made [a reused number](a-reused-number-passes-for-a-rename.md) pass for a rename.

**Cost.** The command takes as long as the tables lag, and fails while one cannot be folded or has a long `table.lag.ms`. Erased versions go only with their subject.

**Tests.** `TestFreeingSchemasWaitsForEarlierEventsAndNoLaterOnes` and `TestAFreedVersionTellsThatAProtobufNumberWasDropped`.

Schemas that only keys name have [an account of their own](free-schemas-removes-one-of-copied-keys.md).
