# T8: events with millions of headers took a compactor past its memory

**How it showed.** 60 events of 29 kB, each with 15 million empty headers, took a compactor with `--memory-mib 1024` to 2,046 MiB.

**Cause.** Nothing bounded a record's headers, and neither a page group nor a fold counted what they take in columns.

**Fix.** A record with more than 65,536 headers is refused with `MESSAGE_TOO_LARGE`, and headers count towards a page group's entries.
An event that an earlier release stored is still folded, but makes its table a costly one first, and those take turns.
With the refusal switched off, the first case then peaked at 1,005 MiB of 1,024, in one run.

**Tests.** `TestBadBatchesAreRefusedWithTheirReason`, `TestAnEventWithTooManyHeadersIsFoldedButCountsAsCostly`.

**Cost.** Kafka has no such bound.

**Still open.** The peak grows with the cores. With as many headers as are taken, it was 967 MiB of 1,024 on four and 1,082 on twenty, in one run each. No fix was tried.
`TestACompactorWithManyCoresKeepsToItsMemoryWhileItFoldsHeaders` may show it.
