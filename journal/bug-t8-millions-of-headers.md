# T8: events with millions of headers took a compactor past its memory

**How it showed.** 60 events of 29 kB, each with 15 million empty headers, took a compactor with `--memory-mib 1024` to 2,046 MiB.

**Cause.** Nothing bounded a record's headers, and neither a page group nor a fold counted what they take in columns.

**Fix.** A record with more than 65,536 headers is refused with `MESSAGE_TOO_LARGE`, and headers count towards a page group's entries.
An event that an earlier release stored is still folded, but makes its table a costly one first, and those take turns.
With the refusal switched off, the first case then peaked at 1,005 MiB of 1,024, in one run.

**Tests.** `TestBadBatchesAreRefusedWithTheirReason`, `TestAnEventWithTooManyHeadersIsFoldedButCountsAsCostly`.

**Cost.** Kafka has no such bound.

## With many cores

**How it showed.** With as many headers as are taken, the peak was 967 MiB of 1,024 on four cores and 1,082 on twenty, in one run each.

**Causes.** A page group of empty headers took 35 MiB in columns alone, where a batch reserves 24 for all its work on one. And reservations do not count garbage, which fills the heap
up to its limit: batches that began together took their buffers on top of it, before the collector had ended.

**Fix.** Folding ends a page group at 393,216 headers. A batch whose buffers would not fit beneath the limit has the garbage collected first (`fold/headroom.go`).
With twenty threads on four cores, in one run each, the first took the most that was live from 747 MiB to 578, and both together took the peak from 974 MiB to 931.

**Tests.** `TestEmptyHeadersMakeNoLargerColumnsThanOtherEvents`, `TestABatchWaitsForGarbageToGoIfItWouldPassTheMemoryLimit`.

**Cost.** Near the limit, a batch waits for one collection. Events with a header for every 16 bytes get smaller page groups.

**Not yet shown to be enough.** Only twenty real cores ever passed the bound, and that has not been run again. So `TestACompactorWithManyCoresKeepsToItsMemoryWhileItFoldsHeaders` stays a known bug's.
