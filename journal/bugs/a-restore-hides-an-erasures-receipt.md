# After a restore, brokers denied an erasure that they had accepted

**Found by** `TestErasureTakesItsEventsAndNoOthers`, with seed 44.

**How it showed.** `tarn erase --wait` ended with "has had no erasure" just after a restore, and `--list` left it out. The erasure was still carried out.

**Cause.** An order is in the bucket before it is acknowledged, but its record may not have reached the catalog log. Brokers read only records, so they did not know it until a compactor had adopted the order.

**Fix.** They also look for orders without a record, and call those `removing`. To wait for the log before acknowledging would not have covered a restore from an older backup.

**Cost.** One more listing, for `--list` and for the receipt of an erasure that has no record.

**Test.** `TestBrokersKnowOfAnErasureThatTheRestoredCatalogLacks`.
