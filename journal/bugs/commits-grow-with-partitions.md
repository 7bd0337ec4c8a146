# A broker's commits grew with its partitions

**Fixed** by one entry for a band. A [sequencer's](../sequencer.md) transaction takes 96 bands, which are 30,720 partitions, or 1 MiB. The test is now an ordinary one.

**How it shows.** Promise 52 says that catalog commits grow with brokers, and not with partitions. At 10,000 events/s, 20,000 partitions took 2,451 commits of the brokers where 200 took 551. They took no more segments.

**Cause.** etcd allows 128 operations in a transaction, and each lane needs one with its own conditions. So a segment takes one transaction for each 108 lanes, which are 2,160 partitions.

**No fix was tried.** It costs the catalog work, and makes no answer wrong. The limit is stock etcd's default, which Tarn must fit, and fewer operations would take another layout of lanes in the catalog.

**Test.** `TestASegmentTakesAsManyCommitsHoweverManyLanesItHas`, expected to fail.
