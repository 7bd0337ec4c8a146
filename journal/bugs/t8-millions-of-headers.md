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

## Too little slack

**How it showed.** Runs after those two fixes still peaked at 908 to 1,018 MiB of 1,024. A broker with the same bound reached 995.

**Cause.** The collector's limit lay a tenth below the bound, which is 102 MiB here. Garbage fills the heap up to that limit, and the program's code and the collector's
overshoot come on top: 161 MiB in the worst run. Neither shrinks with the bound.

**Fix.** Brokers and compactors leave 384 MiB, but at most a quarter and at least a tenth (`heap.slack`). With twenty threads on four cores, in alternate runs, the peak was
951 and 924 MiB before, and 799 and 765 after. Folding took as long as before, within the noise of a busy machine. With twenty cores to run on, which other work shared, two runs peaked at 776 and 790.

**Tests.** `TestTheCollectorLeavesRoomForItsOvershoot` fails without it. `TestACompactorWithManyCoresKeepsToItsMemoryWhileItFoldsHeaders` is now an ordinary test, though on four cores it passed before too.

**Cost.** A node that is near its bound collects more often. At the defaults the collector's limit is 128 MiB lower in a broker, and 102 in a compactor. The shares of folds and merges are unchanged.
