# V5: no checksum followed an event into its only copy

**How it showed.** With one bit of a column flipped on purpose as a row group ended, a consumer got `800.00` from the segment and `900.00` from the table file, and nothing noticed.

**Cause.** A file's checksums were taken from the encoder's output, and no file was read back.

**Fix.** [Reading back](../read-back.md). Folds, merges, backfills, trims and repairs all end a file in `file.finish`, which gives it out only if the reader's own decoder
and footer parser make the same events of it. All of them upload through `readback.Checker.Put`, which fetches it again before it is proposed.

**Tests.** `TestABitThatFlipsInAnyColumnFailsTheFile` plants that very fault, and `TestABitThatFlipsDuringAMergeFailsIt` does so in a merge.

**Cost.** See [read-back.md](../read-back.md).
