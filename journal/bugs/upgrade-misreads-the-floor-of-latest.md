# The upgrade from level 6 stopped `latest`, or revived its deleted keys

**Found by** independent testing of the operator's tools, before any release had it.

**How it showed.** Where a key had been in two partitions, loads of `latest` failed for good after the upgrade, and no row left the table any more. If the catalog was restored first, `latest` showed a deleted key with no error.

**The cause.** [The second floor](../latest-floor.md) was written while level 6 could still change. It kept the first floor's tag and version for other JSON, and the catalog's key held a shorter name. So an old floor was either not found, or read as an empty one.

**The fix.** The second floor is version 2. A view that meets a first floor converts it. It reads the table's rows below the floor's ends, and buries those of each key whose last row there was not current: only a successor that has left can explain that.
This is no step of `tarn upgrade`, since a restore can bring an old floor back later, and the read is too long for the pause.

**Not chosen.** Burying every row that was not current needs no read. But no earlier row could then take the place of an erased one.

**The cost.** Where keys had moved and events had left, the table is read twice, once, with all its keys in memory. Its loads and its expiry wait for that. It was not measured.

**What is left.** If a key was deleted, that tombstone left, and the key was written again, all under level 6, then erasing the new row brings back the one from before the deletion.

**Shown by** `TestWhatAFloorOfLevel6KeptAwayStaysAway`, and by the recorded cluster of level 6 in `test/upgrade`.
