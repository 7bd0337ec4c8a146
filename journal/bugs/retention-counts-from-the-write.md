# A long transaction's events expired just after its commit

**Found by** independent testing of tables.

**How it showed.** With a retention of 100 s and a transaction that was open for 110 s, no reader had its events 15 s after the commit. `table.retention.ms` and `min.compaction.lag.ms` counted in the same way.

**Cause.** Files and rows are dated by their entries, which is when the events were written.

**Fix.** The ledger notes for each topic the periods in which transactions were open that went on to commit (`txn/periods.go`). They follow from the pages' times, so only its snapshot changes.
While the cutoff of retention or of compaction lies in such a period, it is moved back by that period's longest transaction, and never beyond its beginning. The committer, the cut within a file and compaction all ask `expire.Transactions.Cutoff`.

**Not chosen.** A time of decision for each file changes proposals, index pages, merges and repairs, and still says nothing of the rows within a file.
Adding the longest timeout to every transactional topic's retention makes a short one late by up to 15 minutes, for good.

**Cost.** Version 2 of the snapshot's parts, with at most 32 periods for a topic. One read of the catalog, shared among tables, whenever something is about to expire. While the ledger cannot be read, nothing expires by age.
Other events of the topic that were written while a transaction was open, or up to 10 s before, stay for up to its length longer. Transactions that an earlier release has put into a snapshot are not known.

**Tests.** `TestAnEventsAgeCountsFromItsTransactionsCommit`, and `internal/state/txn/periods_test.go`.
