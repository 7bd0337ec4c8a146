# After an upgrade or a jump of the clock, a writer could check a guess

**Who found it.** Reviews of [the first fix](a-writer-can-test-a-guess.md).

**How it showed.** For 15 minutes after an upgrade from format level 1 or 2, a user without Read could send a guess at another's batch as a retry, and learn whether it was stored (promise 56). The same held at any later time while a broker had no time of day.

**Cause.** Such batches have no fingerprint, and were taken to be anybody's for that long. An unknown time is the zero time, which made the upgrade look recent.

**Fix.** A user without Read is told "unknown" about any batch without a fingerprint. An unknown time counts as outside the 15 minutes for unmasked fingerprints, and then gives "unknown" too, and no refusal.

**No fix has both.** The owner's retry and a stranger's right guess are the same bytes, and nothing stored tells the two users apart. So they get the same answer, which a wrong guess must get as well.
An offset for all three would lose events, and a refusal would deny stored ones.

**Cost.** The owner's retry across such an upgrade times out, though its batch is stored once: `TestAWritersRetryGetsItsOffsetAcrossAnUpgradeFromBeforeFingerprints`. Upgrades from level 3 or later lose nothing.

**Tests.** `TestAWriterCannotCheckAGuessJustAfterAnUpgradeFromBeforeFingerprints` and `TestAWriterCannotCheckAGuessAtAnInheritedBatchJustAfterTheClockHasJumped`.
