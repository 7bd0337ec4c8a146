# A restore dropped committed transactions unsaid, and aborted open ones for nothing

**Found by** independent testing of the operator's tools.

**How it showed.** After a restore from a file that was older than the first transaction, ten committed events became `aborted` holes. The account counted them as back, they were not salvaged, and `read_committed` consumers hung at them until it was accepted.
With a file that had a ledger the account warned, but still counted them.

The other way round, every producer was fenced and every open transaction aborted for one flipped bit in an older log object, for `--from` beside a whole bucket, and when a quiet cluster lost its catalog just after a fold's upload.

**Cause.** The restore asked whether any log object might be missing, which is the question for offsets, and took the answer for the ledger's. It never asked what had become of the events that a ledger which is behind cannot tell of.

**Fix.** `judgeLedger` calls the ledger behind only for a sign about its own newest pages:

- its records leave a gap, or one that no log object has overtaken is damaged;
- an event has a ticket that it never gave out, or a table file has an event that it calls undecided;
- the newest log object is unreadable or is only in the given file, or table files show that the catalog log went on.

If it is behind, table files decide what they can: their table is advanced to them. Every other event in doubt is salvaged, under the rule for erasures, and counted in the account (`restore/doubt.go`).
The ledger then aborts those numbers, so that no reader waits. An id that only events tell of gets the name `tarn_lost_<owner>`, and expires like any other.

If it is whole, an open transaction is aborted only for a hole in one of its own partitions, or for damage to groups.

**Not chosen.** Cutting the events out of their entries would give their holes the cause `lost_catalog`, but two entries would then name one block.

**What remains.** If the newest log objects vanish with the records that they had overtaken, and no event or file is later, nothing shows it. Promise 139 says so.
A transaction in doubt can be partly in table files and partly salvaged.

**Cost.** A restore reads the blocks that have events in doubt. No format changes.

**Tests.** `test/sim/transaction_restores_test.go`.
