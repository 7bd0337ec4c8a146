# A rehearsed restore deleted the living cluster's segments

**Found by** independent testing of the operator's tools.

**How it showed.** The main bucket was copied to another endpoint under the same name, and restored there with the cluster's `--log-buckets`, as the restore demanded. After `--release-segments` the copy's compactor swept them. The living cluster lost ten events of a transaction, and confirmed its commit.

**The cause.** The log buckets' owner mark had only the cluster's id and the main bucket's name, and the wait for quiet watched only the copy.

**The fix.** [A deed](../whose-log-buckets.md) that holds only at the addresses that nodes have used. The refusal says how to rehearse without log buckets.

**The cost.** A few requests at a node's start, new objects at level 7, and `--old-bucket-gone` for a restore at a new address.

**Shown by** `TestARestoreOnACopyLeavesTheOriginalsLogBucketsAlone` and `TestAnOriginalThatWasSaidToBeGoneNeitherServesNorSweepsNorRestores`.
