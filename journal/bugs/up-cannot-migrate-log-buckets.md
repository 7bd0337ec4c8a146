# `tarn up` could not upgrade a folder that has log buckets

**Found by** the first recording of a cluster with log buckets, in `test/upgrade`.

**How it showed.** `tarn up` ended with "the cluster has the log buckets …, but this process was given no log buckets".

**The cause.** It opened only the main bucket for its migration. No earlier level had any others.

**The fix.** It opens the store as the nodes do. That costs nothing.

**Shown by** `TestAnEarlierReleasesFolderIsMigratedServedFoldedMergedAndRestored`.
