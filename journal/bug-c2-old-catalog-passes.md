# C2: a catalog that was put back passed for a good one in a shared etcd

**How it showed.** Two clusters shared a catalog, which was put back. Once the first had been restored and had taken some writes, `tarn restore` said that the second had lost nothing.
100 of its 110 acknowledged events were gone, and the sweep deleted their table files.

**Cause.** Marks and images were compared with etcd's revision, which anybody raises.

**Fix.** A key of the cluster's own, `cluster/stamp`, is rewritten before any mark or image is stored, and they are compared with that key's revision. Every commit compares it too,
so running nodes write nothing to such a catalog. Commands check the images before they write, as nodes do, or their own stamp would cover the loss up.

**Tests.** `TestANeighboursWritesDoNotMakeAnOldCatalogPass`, `TestANodeDoesNotStartOnACatalogThatIsOlderThanTheTranscript`.

**Cost.** One more small commit for each image and mark, and one more condition in every commit. It needs format level 2, since nodes of the previous release leave no stamps.

**A node that was away covered it up.** A node that had been paused or cut off knew nothing newer than the catalog that was put back. Its first stamp then passed the bucket's newest image,
at once in a shared etcd or after a short way back, and the acknowledged events between were gone unnoticed. A node that has heard nothing from its catalog for 2 s now checks the images before it stamps
(`TestANodeThatWasAwayDoesNotCoverUpACatalogThatWasPutBack`). That costs one listing of `backups/` after each such silence, also for the first event in an idle cluster without a compactor.
A node that is paused in the instant between that check and the sending of its stamp is not covered.

**Still open.** A node that is paused between its check of the bucket and the sending of its stamp can stamp a catalog that was put back meanwhile:
`TestANodeThatIsPausedAsItStampsDoesNotCoverUpACatalogThatWasPutBack`. No fix has been tried. A stamp that counts only once its writer has looked at the bucket again might do.

**The check had two gaps** for a node that tried to stamp while it was cut off. It listed the images and then waited for the catalog, so it missed those that came meanwhile. And each try
counted as word from the catalog, so tries less than 2 s apart hid the absence. Now only an answer counts, and the images are listed after one, which costs one more read for each absence.
`TestANodeThatTriesToStampWhileItIsCutOffChecksOnceItIsBack` shows both, in virtual time. A new cut that begins during the check itself is not covered.
