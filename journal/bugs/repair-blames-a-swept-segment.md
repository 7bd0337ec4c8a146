# A repair blamed a segment that the sweep had rightly deleted

**Found by** the simulation of damage with lean entries, in about one run of a hundred of one seed.

**How it showed.** A saved trailer was damaged. The repair said that the producers in its segment were lost, which sent the operator after the wrong object.

**Cause.** A lean entry points at its segment. The sweep saves the trailer by itself and then deletes the segment, and the report knew only the first name.

**Fix.** The report names both, since nothing tells which went first when both are gone.

**Cost.** None. A lost producer state's JSON may have `saved_trailer`.

**Test.** `TestARepairNamesTheSavedTrailerOfAClaimWhoseSegmentWasSwept`.
