# A5: a restore forgot every producer, so a retry was stored twice

**How it showed.** A batch is committed, and the catalog is lost before its producer is answered. The restore brings the batch back. The producer retries, is unknown to the lane, and the batch is stored again.

**Cause.** Images had entries without their producers, to be small.

**Fix.** The transcript keeps entries whole, and so does a backup for a quiet lane's since its checkpoint. A restore replays them on that checkpoint. It keeps the result only if that ends exactly
where the restored partitions do, since a stale state is worse than none. Its account names the topics for which it could not.

**Test.** `TestARetryAfterARestoreGetsItsOriginalOffset`.

**Cost.** Entries of busy lanes are up to ten times as large in the transcript; we have not measured that at the full load. An image has at most 32 MiB of whole ones.
At first all three backups of an idle cluster had them, which made its bucket five times as large. Now one has.
