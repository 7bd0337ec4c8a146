# A long `table.lag.ms` held up deletion

**Found by** independent testing of tables. With a lag of 15 minutes, deleted rows stayed in `live` for 769 s, and a partition with a limit of 10,000 bytes kept 20 MB for 794 s.

**Cause.** Only events in files can go, and folds were timed by the lag alone.

**Fix.** A band already looks at its resting tables' tails every 15 s. It now also folds one that has a start beyond its files, or whose files and tail together pass `retention.bytes`.
Capping the lag of every topic with that setting would be simpler, but mirrored topics often carry a limit that they never reach.

**Cost.** One more read of the catalog in 15 s, for a band with such a tail. A table that is larger than one partition's limit is folded about every 15 s, whatever its lag.

**Tests.** `TestALongTableLagHoldsUpNoDeletion` and `TestRetentionBytesWaitsForNoMergeAndNoLongLag`.
