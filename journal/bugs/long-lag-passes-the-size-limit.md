# A long `table.lag.ms` put `retention.bytes` off for minutes

**Found by** independent testing of the core.

**How it showed.** With a limit of 1 MiB and a lag of 15 minutes, 12 MiB were still served after 500 s.

**Cause.** Only table files count against the limit. The fold was hurried if the tail seemed to pass it, but the tail's size was guessed from its first and last entries, and a small first event made that far too low.

**Fix.** Such a table is folded at least once a minute. The guess is no longer used for this.

**Cost.** Up to 15 times as many folds for a topic that has both settings, even far below its limit.

**Test.** `TestALongTableLagGivesWayToALimitOfSize`.
