# K5b: another writer could make a producer's next event vanish

**How it showed.** A client sent a batch with another's producer id and next sequence number. The victim's event was then acknowledged at an offset that held the forged one.

**Cause and fix.** Those of [K1](k1-false-retries.md). The victim is now told that it is out of order, and franz-go starts a new epoch and stores its event.
A writer can still disturb or fence a producer of its own partitions, as in Kafka. The numbers alone decide only if the forged events have expired before the victim's next batch.

**Test.** `TestAForgedBatchDoesNotSwallowTheRealOneInTheSameCommit`.

**Cost.** A user who may only write can learn whether a guess equals a stored event.
