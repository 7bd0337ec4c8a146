# W9: Java was told that a stored event had failed

**How it showed.** A broker paused between its commit and its answer. Java went on through another, and its retry was out of order until it timed out.

**Cause.** A lane remembers five batches, but Java has five in flight for each broker.

**Fix.** A batch whose sequence numbers have all been used is looked for in the partition, from its first timestamp on (`stream/ingest/retry.go`). If its events, with their timestamps,
are there once, it gets their offset. `DUPLICATE_SEQUENCE_NUMBER` would be simpler, but clients take it for success, so it would bring [K1](bug-k1-false-retries.md) back.

**Tests.** `TestARetryOlderThanFiveBatchesIsFoundByItsEvents`. `TestRetryOnAnotherBrokerKeepsItsOffset` now wants the original offset of older retries too.

**Cost.** Such a retry reads up to 64 MiB, and a broker does four at a time. One that lies further on, or has an exact twin, is still out of order.
That stays open (`TestAnOldRetryWithATwinIsRefusedThoughItIsStored`). Stored events do not say whose they are, so the offset of a twin would be a guess.
