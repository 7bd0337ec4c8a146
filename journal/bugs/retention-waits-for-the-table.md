# Consumers read expired events behind an open transaction, and while no compactor ran

**Found by** independent testing of the core, and by a review of the promises.

**How it showed.** With a retention of 20 s and a transaction open in partition 0, partition 1's events were still served after 120 s. With every compactor stopped, nothing expired at all.

**Cause.** Only compactors raised the starts, and only past table files. Nothing is folded past an undecided event of its lane.

**Fix.** An event leaves the stream when it is due, whoever frees its bytes. `expire.Overdue` runs in the broker that sequences a topic's first band. Once a file or an unfolded event is 30 s overdue,
it raises the starts past all that has expired, as DeleteRecords does. It stops at a partition's first undecided event, and asks for the ledger's periods after the fates, so [age still counts from the commit](retention-counts-from-the-write.md).

**Not chosen.** Judging age in each fetch needs no write. But ListOffsets, lag and restores would each need the rule, brokers' starts would differ, and a raised retention would bring events back.

**Cost.** Nothing until a topic is older than its retention. Then three reads of the catalog, and the index's first page, whenever its oldest file could be overdue.
While something is overdue, the topic's root is swapped about every 30 s. An open transaction that is older than the retention costs a look every 5 s. No format changes.

**What stays open.** Only compactors take rows out of SQL, cut a file that spans too long, and apply `retention.bytes`. And the ledger's periods are a topic's, not a partition's. Both are known issues.

**Tests.** `TestExpiryIsWithinItsBoundWhileNoCompactorRuns`, `TestAnOpenTransactionStopsRetentionOnlyFromItsOwnEventsOn`, `TestWithoutACompactorAnEventsAgeCountsFromItsTransactionsCommit` and `TestOverdueGetsThroughATailOfManyPages`.
