# A restore served erased events

**How it showed.** A review of the design, and independent testing of the operator's tools, found four ways. The newest log objects were lost without a trace. The backup was older than the topic, so the events were salvaged.
The order was missing from a bucket's copy, which `tarn check` and `tarn move` passed. And records that DeleteRecords had taken were salvaged too.

**Cause.** A restore obeyed orders only if it saw that log objects were missing. Salvage took "this slot is unknown" for "nothing was erased there". An order had one copy, and every reader passed over a bad one.

**Fix.** A restore carries out each order that its log does not call hidden, and names it in the account. It stops before a transaction that a whole ledger calls open, since no erasure is hidden before the table has passed it.
Orders and log start offsets ban the older blocks of their partitions from salvage. Both now say which slots those are. If they do not, as at level 6, all unknown slots are banned.
The first version always did that, and a tester of the fix showed that it kept other topics' events out of salvage.
Orders are stored twice. Compactors replace a missing or damaged copy, which also gives level 6's orders their second. If both are lost, a check and a move fail, and a repair needs `--accept-revived-keys`.
A restore refuses a damaged order, and reports a missing one.

**Not chosen.** Taking an unknown order for proof that log objects are missing. The catalog can be lost just after an order is stored, and the restore would then give up transactions for nothing.

**Cost.** Starts have version 2. One more PUT for each order, and a reading of all open orders every half hour. A restore during an erasure rewrites that table's files that have its events. Salvage withholds innocent events in the same blocks, which stay in their segments.

**Tests.** Those of `test/sim/erasure_orders_test.go`.
