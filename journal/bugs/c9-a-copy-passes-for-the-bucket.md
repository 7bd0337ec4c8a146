# C9: a copy of the bucket passed for the bucket

**How it showed.** A broker with the live catalog and a copy of the bucket acknowledged an event that the cluster could not read. And after a restore had been rehearsed on the copy,
one `tarn backup` with the live catalog and the copy sealed the live catalog.

**Cause.** A bucket could be behind its catalog by any amount, and anybody who saw a later epoch could seal.

**Fix.** The catalog names the newest mark, and a bucket without it is refused. A fresh copy has that mark, so a node that starts also asks the running nodes for a new one, or makes it
if there are none. It also refuses a bucket that lacks both the last image and a segment which is new in that. Only a node that has seen its bucket match may seal, and a command's marks are never named. `tarn restore` refuses a catalog that is ahead of its bucket, or that nodes still write to.

**Tests.** `TestAFreshCopyOfTheBucketIsRefusedBesideARunningNode`, `TestOfNodesThatStartTogetherOnTwoCopiesOnlyOneCopysGoOn`, `TestAToolWithACopyOfTheBucketDoesNotHarmTheCluster`,
`TestACopyOfTheBucketFromBeforeTheLastAcknowledgementIsRefused`, `TestALiveCatalogIsNotRestoredFromACopyOfItsBucket`, `TestNoOneMarkIsNeededAndOldOnesGo`.

**Cost.** A node takes the time of one mark longer to start, and 2 s when no other runs. Marks are stored six times, and every 2 s while the transcript moves. It needs format level 2.
A bucket that loses all copies of its newest mark stops the nodes until `tarn repair` (`TestTheNewestMarkIsWrittenAgainOnlyInABucketThatIsUpToDate`).

**One short listing stopped a node.** The marks are now listed ten times a second, and one empty answer was final. So was one short listing of the images when a node started.
Both are looked at again (`TestOneShortListingStopsNoNode`), so a wrong bucket is refused about 0.1 s and a few listings later.

**Two lost objects stopped the cluster.** With two copies of a mark, `TestNoDamageGivesAWrongAnswer` lost both in 2 of 60 new seeds (1020 and 1055), and nodes stopped. With four it was 2 of 105. There are now six (`TestAnyFiveMarksMayBeLost`),
which is four more PUTs for each mark. That makes it rare, not impossible: a bucket without any of them looks just like a copy. `tarn repair` also refused for good if every image was damaged as well, since it took the bucket's identity only from an image.
It now falls back on the other marks (`TestTheNewestMarkIsWrittenAgainThoughEveryImageIsDamaged`).

**A lost image and a lost segment kept a node from starting** (seed 1187), although others were running on that bucket. Their fresh mark now settles it (`TestARunningNodeVouchesForABucketThatHasLostItsLastImageAndSegment`).
With no node running, such a bucket is still taken for a copy.

**One unanswered knock ended a start** (`TestNoDamageGivesAWrongAnswer`, seed 11). The newest segment was lost for five seconds, and the other broker's store was failing, so no mark came in 2 s. The segment was back before the node exited.
The node now looks again after the knock. While a broker or a compactor is announced, it waits and serves nothing, since that one may yet vouch or store an image. An answer whose mark cannot be listed no longer counts as a refusal either.
It exits once a node answers with a mark that the bucket lacks, or none is announced. The tests are in `recovery/backup/open_test.go`.
A longer knock would only have moved the limit, and slowed every first start. The keys in `pulse/` outlive a crash, so waiting on them could hide a real copy for good.
A node that has withdrawn its announcement for lack of the store, or lost it in a pause, counts as not running. If all have, and the objects stay lost, the start still ends.

**Commands took a fresh copy for the bucket.** `tarn repair --accept-loss` then made a hole, in the live catalog, of each event that the copy lacked. A command that changes the catalog now asks the running
nodes for a mark, as a starting node does, and without an answer looks for the last image and its segments (`TestARepairGivesUpNoEventThatOnlyACopyOfTheBucketLacks`). That costs the time of a mark, or 2 s if no node runs.
`tarn backup` only asks the nodes, so it stays the way to vouch for a bucket that has really lost both (`TestABackupVouchesForABucketThatHasLostItsLastImageAndSegment`).

**Losses of marks added up.** A running node now makes a new mark when it finds a copy lost. It lists the marks up to ten times a second under load, and every 10 s when idle
(`TestARunningNodeReplacesTheCopiesOfAMarkThatAreLost`). So all six must be lost between two looks, or while no node runs.

**Still open.** A sound bucket that has lost all copies of the mark, or its last image and a segment, is refused too: `TestANodeStartsOnABucketThatHasLostItsNewestMarkOrImage`.
No node can mend that by itself. Such a bucket is, byte for byte, a copy from just before those objects were written, beside the same catalog. So any rule that accepts it accepts that copy, which
`TestACopyOfTheBucketFromBeforeTheLastAcknowledgementIsRefused` and `TestOfNodesThatStartTogetherOnTwoCopiesOnlyOneCopysGoOn` forbid. Silence from other nodes does not tell the two apart, since a node with the other bucket may be paused.
Only an operator knows that there is no other bucket, and says so with `tarn repair` or `tarn backup`.
