# X2, W6: creating and deleting a wide topic spoilt a cluster for good

**How it showed.** A topic of 50,000 partitions was created and deleted some thousands of times. After a restart, with one partition left, brokers and compactors passed their memory and were killed, again and again.

**Cause.** Lanes are never used again, and the routing, the sweep, backups and restores all kept something for every lane that there had ever been. Nothing bounded a cluster's partitions.

**Fix.** `2c366c1` had made most of it: all of those walk only the lanes in use, and partitions [have limits](../../docs/operate/limits.md#limits) ([dear-requests.md](../dear-requests.md)). Both first cases pass on it. Two things were left.

- **A cluster that was already spoilt** starts at format level 1, where the stored plan has a place for every lane. With ten million dead ones, planning allocated 700 MB in the first half minute, for a plan too large to store. Such a plan is no longer built.
- **Lane ids have 32 bits**, and nothing stopped at the end. At 50 deletions a second, an open cluster gets there in ten hours, and a new topic would be given lane 0 with another's events (by reading). Creating and growing are now refused at 2³¹ lanes.

**Tests.** `TestDeadLanesTakeNoMemoryAtAnyLevel` in `internal/stream/route`, which fails without the first. `TestLaneIDsNeverWrapAround` in `internal/state/topic`.
`TestAClusterThatChurnOfTopicsHadSpoiltComesBack` in `test/upgrade` produces, folds, upgrades and restores with 300 million dead lanes. `TestLanesOfDeletedTopicsAreDroppedAndThenCostNothing` covers the sweep.

**Cost.** A spoilt cluster does not move lanes by their traffic until `tarn upgrade` has run. A cluster can create 42 billion partitions in its life. One user of a secured cluster may create 100,000 a day through each broker,
but a super user, or any client of an open cluster, could use them all up in five hours, after which no topic could ever be made.
So once half are gone, those share an allowance too: twice `--max-partitions` a day through each broker (`TestTheSecondHalfOfTheLaneIDsIsGivenOutSlowly`). With the defaults, the other half takes 147 years through one broker,
and seven through twenty at once, or about half that if each topic wastes most of a lane. Using ids again was not tried: the sweep, the routing and restores all rely on a dead lane staying dead.
