# After a put-back, a group lost a first commit or a rewind, and skipped events (narrowed)

**How it showed.** An independent check of clients' records put the catalog's disk back to just before a member's first commit in its second partition. The cluster went on, and the next member began at the end.
Independent testing of the fix showed the same with KafkaJS's first commits and rewinds.

**Cause.** These commits did not wait for the bucket, because a restore starts such partitions at their log start. Rolling forward does not.

**Not taken.** To do that when rolling forward. It cannot tell a put-back from a restart, so every restart of the catalog would rewind groups.

**Fix.** A first commit [waits for its note](../offset-records.md), which rolling forward applies.

**Tests.** `TestWhichCommitsWaitForTheirNotes` and `TestRollingForwardGivesAGroupBackItsCommitsOnlyOnce`.

**Cost.** A new kafka-go group takes one PUT for each partition as it starts.

**What failed.** We let the first 16 of a run of KafkaJS's seeks wait too. That mended the rewind of three partitions, but brought back [half-done rewinds](kafkajs-rewinds-in-part.md) under ordinary faults.
A stopping coordinator cut one off after 491 seeks, and with the store away a seek took 15 s, beyond its client's timeout. It was undone.

**What remains.** KafkaJS's seeks, and its first commits after a join, are noted but do not wait. A put-back loses those whose PUT was still under way: `TestEveryCommitOfKafkaJSAndKafkaGoIsInTheBucket`.
