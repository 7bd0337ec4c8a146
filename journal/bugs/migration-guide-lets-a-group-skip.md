# After a move by the guide, a group skipped events in partitions that had been empty

**Who found it.** Independent testing of clients and connectors.

**How it showed.** All events of one partition had expired on Kafka. After the switch a producer wrote 100 there before the consumer had joined, and the consumer got none.

**Cause.** MirrorMaker translates an offset only where it has copied an event. The group had none in that partition, so it showed no lag, and started at the end.

**Fix.** [`tarn compare`](../compare-before-switching.md) fails while a group lacks an offset that it has on Kafka. With `--add-offsets`, as in the guide, it gives the group the log start there.
The end would spare a finished group some repeats, but would skip events if the command ran after a producer had switched.

**Cost.** None for an empty partition. A group that gets the start of a full one would read it again, which the command says, and does not pass unless told to.

**Test.** `TestTheGuideSaysToSwitchOnlyOnceEverythingIsOnTarn`, in `test/estate`.
