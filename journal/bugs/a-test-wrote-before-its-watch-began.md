# A test of the reader wrote before its second watch had begun

**Found by** a whole run of the suite: `TestASegmentOfTwoBandsTakesTwoWatchesAndOneGET` counted two GETs. It did so in about one run of twenty, and in 15 of 400 on `8a7b0f77`.

**Cause.** The test's first fetch starts a watch for each band, in the background. The test wrote at once, so a watch could begin after the write that it was meant to see.

**Fix.** The test waits until both watches are idle. Its checks are as they were. It passed 3,000 runs of 3,000.

**Cost.** None: the product did not change.
