# `latest` revived a deleted key whose row waited behind an open transaction

**Found by** independent testing of the tables.

**How it showed.** A key's row waited in one partition behind another producer's transaction. Its tombstone went to a new partition, and left the table. After the commit, `latest` had the row for good.

**Cause.** The two events never met: the tombstone was forgotten after a minute, and could not be read again.

**First fix.** [The second floor](../latest-floor.md) lets no row leave while a lane holds an earlier event. That was right, but a deleted or expired row then stayed in `tables` for as long as any transaction of its topic was open.

**Fix.** Unfolded events have their offsets already, so they can be buried too. If rows are to leave a file, and an earlier event has been unfolded for 15 s, the floor notes that it is *ahead* up to that file's time.
Burial then also reads the lanes that lag, with every transaction taken as committed. A view that meets a row from before that time first brings its floor up to the table's root, so the row cannot overtake its burial.

**Not chosen.** Keeping the keys of departed tombstones, which erasure would have to find. Folding all lanes only up to the oldest open transaction, which holds up every table for the sake of `latest`.

**Cost.** Not measured. A topic to which this happens counts from then on as one whose keys have moved. While it is ahead, each departure reads the lagging lanes' events again, in 64 MiB for all topics.

**Tests.** `TestAnEventLeavesInTimeAndTakesWithItTheRowsThatAreNotFoldedYet`, `TestALateRowIsNotShownWhileItsBurialIsUnderWay`.
