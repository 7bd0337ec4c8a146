# W11: with short flushes and a long `table.lag.ms`, a healthy cluster refused producers

**How it showed.** With `--flush-after 5ms` and `table.lag.ms=900000`, producers were told after seven minutes that the table was too far behind, though it was within its lag.

**Cause.** Brokers refuse a topic at 240 spills of one lane, and the fold rested by time and bytes alone. It had since learnt to start early at 200,000 entries,
but 240 spills of one lane are at most 61,440, so a topic of few lanes still met the bug.

**Fix.** A table is also due once one of its lanes has 60 spills for it. Compactors do not know the brokers' `--max-backlog`, so one of about that size or less still needs a short lag.

**Test.** `TestLongLagIsCutShortBeforeBrokersWouldRefuseTheTopic`. Without the fix the topic is refused after four minutes.
The first case passes on real processes, but it did so before this fix too.

**Cost.** Such a table gets a file every 60 checkpoints, and so more files.
