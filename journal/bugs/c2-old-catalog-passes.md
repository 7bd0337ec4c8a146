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

**The check had two gaps** for a node that tried to stamp while it was cut off. It listed the images and then waited for the catalog, so it missed those that came meanwhile. And each try
counted as word from the catalog, so tries less than 2 s apart hid the absence. Now only an answer counts, and the images are listed after one, which costs one more read for each absence.
`TestANodeThatTriesToStampWhileItIsCutOffChecksOnceItIsBack` shows both, in virtual time.

**A pause or a cut after the check covered it up too.** The stamp then landed in the catalog that had been put back. No condition can prevent that, since the copy may hold exactly what the node last saw.
So from format level 3 a stamp does not count by itself. Its writer gets the answer, checks any absence that this has ended, and then writes the stamp's revision into `cluster/confirmed`, on condition
that it is still the newest. Marks and images are held against that value. A late stamp is never confirmed, and a late confirmation names a stamp from before the pause.

A single write that named a revision which the node had read would not do: the copy may be from before that read, and no condition would show it.

Commands had no check after an absence, and a node had none until it had started. Both have it now, from before their first look at the bucket, at level 2 as well.

**Tests.** `TestANodeThatIsPausedAsItStampsDoesNotCoverUpACatalogThatWasPutBack`. `TestNoPauseCoversUpACatalogThatWasPutBack` pauses a node and a command before and after each of their reads,
commits and listings in turn, also those of the check. `TestNodesThatStampAtOnceAllGetThroughAndStopNobody`.

**Cost.** One more small commit before each image and mark, and so in each acknowledgement's wait. One more key, at level 3.

**Still open at level 2:** `TestAtLevelTwoNoPauseCoversUpACatalogThatWasPutBack`. A node of `ea5e78b` may run there. It confirms nothing, so its stamp must count by itself, or every sound catalog that it writes to would be refused.
Its late stamp leaves a catalog that was put back with the same keys as a sound one, and no other node can stop that write, since the copy may hold just what it compares. Confirming only this release's stamps would not help either:
the old node goes by the stamp, and carries on. So there is no fix while such a node may run, and `tarn upgrade` is what says that none does.
