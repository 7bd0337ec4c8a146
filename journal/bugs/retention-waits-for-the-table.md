# Consumers read expired events behind an open transaction, and while no compactor runs

The bug is open. Its fix was undone, and is kept as [a patch](../set-aside/brokers-expire-events.patch).

**Found by** independent testing of the core, and by a review of the promises.

**How it shows.** With a retention of 20 s and a transaction open in partition 0, partition 1's events were still served after 120 s. With every compactor stopped, nothing expires at all.

**Cause.** Only compactors raise the starts, and only past table files. Nothing is folded past an undecided event of its lane.

**What was tried.** The broker that sequences a topic's first band raised the starts past all that had expired, as DeleteRecords does, once a file or an unfolded event was 30 s overdue.
It stopped at a partition's first undecided event, and [age still counted from the commit](retention-counts-from-the-write.md).

**What it gained.** Consumers got no expired events in either case, for about one swap of the topic's root in 30 s while something was overdue. Rows still stayed in SQL, and `retention.bytes` still waited.

**Why it was undone.** Independent testing of retention found two losses, each in two runs of two. They are worse than late expiry.

- A restore from a file takes a start that no table file explains for a DeleteRecords, and a broker's start lies in the unfolded tail. After 80 s without a compactor, salvage withheld all 39 acknowledged events of a topic
  with a retention of 30 s. Over 20 had not expired, and the table was to keep them all. Without the change all 39 were salvaged.
- A restore from a file brings back the file's retention, and a change cannot be repeated while the cluster is read-only. Brokers applied the old one within seconds of `--accept`, and ten of ten events went for good.
  Without the change, the operator can keep the compactors stopped until the retention is right. [Compactors that run have the same race](a-restore-applies-an-old-retention.md).

**What would make it safe.** The stored starts must tell expiry from deletion, so that salvage withholds only what was deleted. And nothing may expire after a restore that lost settings, until the operator has had the chance to repeat them:
a retention could be raised while the cluster is read-only, or expiry could wait for `--release-segments`. Neither has been tried.

**Not chosen.** Judging age in each fetch needs no write. But ListOffsets, lag and restores would each need the rule, brokers' starts would differ, and a raised retention would bring events back.

**Tests.** `TestExpiryIsWithinItsBoundWhileNoCompactorRuns` and `TestAnOpenTransactionStopsNoRetention` are expected to fail.
