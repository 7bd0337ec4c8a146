# A long `table.lag.ms` overrode `max.compaction.lag.ms`

**Found by** independent testing of the core. With a limit of 10 s and a table lag of 15 minutes, a deleted key's value was still served after 201 s. It broke promise 26.

**Cause.** Compaction sees only folded files, and only `retention.ms` shortened a long interval between folds.

**Fix.** A compacted topic is folded at least twice within its maximum compaction lag, but no more often than by default.

**Cost.** Such a topic has more small files to merge.

**Test.** `TestALongTableLagGivesWayToTheMaximumCompactionLag`.
