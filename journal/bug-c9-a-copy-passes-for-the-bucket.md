# C9: a copy of the bucket passed for the bucket

**How it showed.** A broker with the live catalog and a copy of the bucket acknowledged an event that the cluster could not read. And after a restore had been rehearsed on the copy,
one `tarn backup` with the live catalog and the copy sealed the live catalog.

**Cause.** A bucket could be behind its catalog by any amount, and anybody who saw a later epoch could seal.

**Fix.** The catalog names the newest mark, and a bucket without it is refused. A fresh copy has that mark, so a node that starts also asks the running nodes for a new one, or makes it
if there are none. It also refuses a bucket that lacks both the last image and a segment which is new in that. Only a node that has seen its bucket match may seal, and a command's marks are never named. `tarn restore` refuses a catalog that is ahead of its bucket, or that nodes still write to.

**Tests.** `TestAFreshCopyOfTheBucketIsRefusedBesideARunningNode`, `TestOfNodesThatStartTogetherOnTwoCopiesOnlyOneCopysGoOn`, `TestAToolWithACopyOfTheBucketDoesNotHarmTheCluster`,
`TestACopyOfTheBucketFromBeforeTheLastAcknowledgementIsRefused`, `TestALiveCatalogIsNotRestoredFromACopyOfItsBucket`, `TestNoOneMarkIsNeededAndOldOnesGo`.

**Cost.** A node takes the time of one mark longer to start, and 2 s when no other runs. Marks are stored twice, and every 2 s while the transcript moves. It needs format level 2.
A bucket that loses both copies of its newest mark stops the nodes until `tarn repair` (`TestTheNewestMarkIsWrittenAgainOnlyInABucketThatIsUpToDate`).
