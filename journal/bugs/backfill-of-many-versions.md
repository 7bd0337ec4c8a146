# Backfill's plans took memory by versions times columns

**How it showed.** Preparing one rewrite of a table with 600 JSON Schemas of four properties each took 1.9 GiB and 3.7 s, outside a compactor's budget, and 300 took 476 MiB. The layout was 240 kB.
That was measured on the shredder alone. A compactor would meet it again at each start, and `0abc5be` has no backfill.

**Cause.** An old row may have fields of later versions, so each plan was given the fields of all the others, and all were compiled.

**Fix.** `Layout.ForOldRows` adds at most about 50,000 fields in all, to the newest plans first. Plain JSON has one plan, which always gets them all.

**Test.** `TestPlansForOldRowsDoNotGrowWithVersionsTimesColumns` in `shred`.

**Cost.** In such a table, a row that names one of the oldest schemas, and has fields that only later ones describe, keeps those in `_kafka_extra`.
