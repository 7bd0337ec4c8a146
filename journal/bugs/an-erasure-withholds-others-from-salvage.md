# One erasure kept other people's committed events out of salvage

**Found by** independent testing of recovery.

**How it showed.** One key was erased, and ten other events were then committed in a transaction. After a restore from a file, all ten were neither served nor salvaged. A DeleteRecords did the same.

**Cause.** Events whose transaction's outcome is lost were judged as a stray block is: by its partition and its age, since such a block has no offsets. But these events have theirs.

**Fix.** `mayBeErased` holds each offset against the orders and the partition's highest start. The old rule still withholds the whole span where offsets prove nothing: an order or the starts cannot be read, or the partition was revived.
It also holds below where a table file ends, since an erasure's search does not find the aborted events that were folded before it.

**Not chosen.** Salvaging only what was written after the erasure rests on clocks, and still withholds all before it.

**Cost.** One read of a topic's starts, if it has events in doubt. The account counts erased and deleted events among those withheld.

**Test.** `TestSalvageLeavesOutOnlyTheEventsInDoubtThatAreErasedOrDeleted`.
