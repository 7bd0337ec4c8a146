# A1: after a compactor outage, the sweep's owner passed its memory

**How it showed.** After 19 minutes without compactors, with 1,000 lanes, the one that swept reached 3,441 MiB of its 2,816.

**Cause.** To learn which segments are needed, the sweep held every unfolded entry of every lane at once.

**Fix.** `2c366c1` had mended it: the sweep reads 64 lanes or spills at a time, and keeps only a hash of each segment's name. The rounds of folding share a bound on their entries too.
The runs on real processes are in [spills](../spills.md#memory-through-the-longest-outage), and were not repeated.

**Test.** `TestAPassDoesNotHoldTheWholeBacklog`. It fails if the spills' entries are kept: 34 MB for 48,000.

**Cost.** A collision of hashes keeps an object for one more pass.
