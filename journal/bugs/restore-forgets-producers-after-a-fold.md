# A restore of a sound bucket forgot producers if a compactor had folded ahead of the transcript

**How it showed.** An independent tester of the operator's tools found it. The catalog was lost under load, on the defaults. After the restore, idempotent producers' retries were stored twice: 401 events,
at the second restore of a topic with 5,120 partitions. The more bands a cluster has, the likelier it was.

**Cause.** A table file that no image knew of proved that offsets had been given out beyond the transcript. The restore took that to mean that acknowledged events were lost, and so that the producers' state was stale.
But compactors do not wait for the transcript, and acknowledgements do. The state was exactly right.

**Fix.** Such a file counts against the state only if images were lost: some are damaged, or it has more events than the stray segments, which are swept only once an image has them.

**Cost.** If the newest images vanish without a trace, a producer whose acknowledged events went with them is told that it is out of order, as by Kafka after a loss. That was so already if no compactor had folded them.
The same happens [if the wait was switched off after the last image](restore-keeps-producers-after-the-wait-is-switched-off.md).

**Tests.** `TestAFileThatIsAheadOfTheTranscriptCostsNoProducerItsState`, and for the other side `TestOffsetsThatOnlyATableFileTellsOfAreSkipped`, in `internal/recovery/restore`.
