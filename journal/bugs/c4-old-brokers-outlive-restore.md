# C4: brokers of the old catalog acknowledged events after a restore

**How it showed.** The catalog died and was restored elsewhere. An old broker went on waiting for the old members, and when those came back it acknowledged 89 events, all lost.
Brokers whose old catalog still ran could do the same for 10 s, or when they woke from a pause.

**Cause.** A node listed the marks and then waited for its catalog without a limit, so it never listed them again. And an acknowledgement asked nothing of the bucket.

**Fix.** A later epoch's mark stops a node before the catalog is asked, and each check has a limit. Acknowledgements [wait for an image](a5-lost-catalog-loses-events.md), and whoever stores one
lists the marks afterwards. A restore marks first and lists the images afterwards, so one of the two sees the other. No clock enters into that.

**Tests.** `TestANodeStopsForARestoreThoughItsCatalogIsDown`, `TestNothingIsAcknowledgedThatARestoreHasMissed`.

**Cost.** One LIST for each image, which acknowledgements wait for. At format level 1, and for a topic with `ack.after.transcript=false`, the 10 s remain.
