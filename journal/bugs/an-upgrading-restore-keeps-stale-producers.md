# A restore that upgraded from level 1 could stop a producer for good

Suspected by a developer who read the code, and confirmed by a test.

**How it showed.** At format level 1 a backup was taken right at a lane's checkpoint. One more batch was acknowledged, and was lost with the catalog. After `tarn restore --upgrade` the producer's next batch was out of order, and so was every retry.

**Cause.** A restore keeps the producers of a partition that has lost no acknowledged batch. It took that from `ack.after.transcript`, which is on by default but does nothing at level 1.

**Fix.** The setting counts only if the images are of a level that has a transcript. Otherwise a partition that may have lost events forgets its producers, which then resume.

**Test.** `TestARestoreThatUpgradesForgetsTheProducersOfAPartitionThatLostEvents` fails without it.

**Cost.** In such a partition a batch that was being retried may be stored twice, as after any restore at level 1.
