# A broker acknowledged events into log buckets that were not the cluster's

**Found by** independent testing of the operator's tools.

**How it showed.** A broker was given the right `--log-buckets`, and the endpoints of another site, where empty buckets had those names. It acknowledged events that nobody else could read. `tarn repair --accept-loss` with those endpoints made a hole of events that were whole.

**The cause.** Only the names were compared. A bucket without an owner mark passed for one that had been emptied, however many there were.

**The fix.** No node or tool joins if the buckets without a mark could store an object among themselves. A running compactor still repairs emptied ones, since it has seen their marks. So do a move, and the acceptance of a restore.

**The cost.** If two log buckets are emptied while no compactor runs, nodes wait for `tarn move`. That case has lost events, and needs an operator anyway.

**What is left.** One wrong endpoint of three looks like one emptied bucket. That broker's events may then have only one true copy.

**Shown by** `TestLogBucketsThatOnlyHaveTheClustersNamesAreRefusedUntilAMoveAdoptsThem`.
