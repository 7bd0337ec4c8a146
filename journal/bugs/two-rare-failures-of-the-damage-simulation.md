# Two rare failures of the simulation with damage

**Found** by repeating `TestNoDamageGivesAWrongAnswerWithLeanEntries`. Its fourth seed failed twice in about 160 runs, each time in another way. Neither run lost an event that it had not destroyed, or gave a wrong answer.

**The last commit's segment vanished while every node was down.** No log object had followed it, so the bucket looked like one that was rolled back. Nodes and repairs refused it and asked for `tarn backup`, which the run never calls.
That is [a known issue](../../docs/reference/known-issues/stops-bucket-has-lost-its-newest-mark.md), with a test of its own, and no safe rule could carry on. The run already spared the last marks for the same reason.
Now it truncates that one segment where it would have deleted it. The events are destroyed all the same, and every other segment can still vanish.

**A repair named a segment that the run had not touched.** The sweep had deleted it and saved its trailer, the run had truncated that, and then killed every broker. So the producers' state was really lost, and the repair said so.
The checker did not know that a saved trailer stands for its segment. Now it accepts the loss if the trailer was damaged and the segment is gone.

**Cost.** None in the product. A repair still names the segment, and not the saved trailer that an operator could put back.

**Tests:** `TestAnySegmentMayVanishButThatOfTheLastCommit`, `TestProducersMayBeLostWithASavedTrailerOnlyOnceItsSegmentIsSwept`. Both simulations with damage then passed 61 times together, with twelve seeds each.
