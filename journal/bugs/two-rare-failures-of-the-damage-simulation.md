# Two rare failures of the simulation with damage

**Found** by repeating `TestNoDamageGivesAWrongAnswerWithLeanEntries`. Its fourth seed failed twice in about 160 runs, each time in another way. Neither run lost an event that it had not destroyed, or gave a wrong answer.

**The last commit's segment vanished while every node was down.** No log object had followed it, so the bucket looked like one that was rolled back. Nodes and repairs refused it and asked for `tarn backup`, which the run never calls.
That is [a known issue](../../docs/reference/known-issues/stops-bucket-has-lost-its-newest-mark.md), with a test of its own, and no safe rule could carry on.
Now the simulation's operator does what the refusal says, and nodes that refuse are started again. That is only if the run has deleted the segment that is named: any other refusal still fails, and the cluster must recover.
A first fix never deleted that segment. A model that checked it found that weaker than the test had been, and it was taken out. With the deletion forced, 4 of 40 runs met the refusal, and all 40 passed.
Runs on real processes do not follow that advice yet.

**A repair named a segment that the run had not touched.** The sweep had deleted it and saved its trailer, the run had truncated that, and then killed every broker. So the producers' state was really lost, and the repair said so.
The checker did not know that a saved trailer stands for its segment. Now it accepts the loss if the trailer was damaged and the segment is gone.

**Cost.** None in the product. A repair still names the segment, and not the saved trailer that an operator could put back.

**Test:** `TestProducersMayBeLostWithASavedTrailerOnlyOnceItsSegmentIsSwept`.
