# T6: `live` timed out for ever on a tail of a few megabytes

**How it showed.** With the compactors stopped, 32,000 tiny events lay in as many segments. Five loads in a row got a 503 after 25 s.

**Cause.** A tail was cut by bytes alone, so this one was a single batch of 32,000 GETs, and a load that ran out of time kept only whole bands.

**Fix.** `2c366c1` had mended it: a part has at most 2,048 entries, and every part that is done is kept for the next load. The case passed when it was played there.

**Test.** No test noticed when the cut by entries was taken out. `TestTailOfTinySegmentsIsFinishedByOneOfTheNextLoads` does.

**Cost.** The first loads of such a tail may still get a 503, which says to try again.
