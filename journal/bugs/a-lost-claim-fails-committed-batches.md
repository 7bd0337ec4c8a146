# Batches that were committed were answered "timed out"

**How it showed.** After [chains](../chains.md) were added, `TestBatchesAreStoredOnceAndInOrderWhileLinksBreakAndStall` failed in 5 of 400 scenes: up to 140 of a broker's 1,000 batches got "unknown".

**Wrong guess.** That segments were waiting for links. A window of 8, 16 or 64 failed as well: 9, 4 and 3 of 500.
The few requests with which a broker registers had only shifted the store's random delays. With those shifted at random, the code from before failed 2 of 600 scenes, and the new code none.

**Cause.** A sequencer claimed a cut-off writer's offers again, and committed them. The writer's link then broke, with the claims in it. It learned that the offers were committed, but not their offsets.

| Option | |
|---|---|
| The sequencer remembers each claim's outcomes | Memory for every commit, and its successor would not have them |
| It commits only a claim that the writer has confirmed | A round trip in every cut, and a silent writer would hold up the band |
| **The writer reads the committed entry** | One read, only in this case |

An entry does not say why a batch got no offset. So an offer with a retry or a refusal in it is still "unknown", and so is one whose entry has been trimmed.

**Tests.** `TestBatchesWhoseClaimWasLostGetTheirOffsets`, `TestNoOffsetIsGuessedForALostClaimThatHasARetry`. The first test then passed 600 scenes of 600.
