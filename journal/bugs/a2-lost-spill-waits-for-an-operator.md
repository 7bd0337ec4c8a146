# A2: a lost spill stopped its tables until an operator came

**How it showed.** A checkpoint object that held a spill was deleted. The lane's tables stood still, and no segment was swept, until somebody ran `tarn repair`.
That takes the entries from the transcript, which forgets them within minutes. An operator who came later could only accept their loss.

**Cause.** A compactor that could not read a spill only logged it.

**Fix.** It now writes the spill again from the transcript, under a new name, and swaps the checkpoint's key. It does so only if the entries that it finds have no gap, and
begin where the tables or the spill before them end. Otherwise it changes nothing, and the spill is left to `tarn repair`.

**Tests.** `TestALostSpillIsWrittenAgainWithoutAnOperator`, `TestASpillIsWrittenAgainOnlyIfAllOfItsEntriesAreKnown`.

**Cost.** No format changes. While a spill cannot be mended, its compactor reads the transcript again every half minute.

**A spill that was lost after the transcript had forgotten it** was still a loss: its events were in their segments, but nothing knew their offsets. That takes a table that is ten minutes behind while compactors run.
From format level 3, a node copies the spills that tables lack into `spills/` before it deletes old images, and compactors and `tarn repair` read those copies
(`TestASpillThatIsLostAfterTheTranscriptHasForgottenItLosesNoEvent`). A spill that is damaged before it is copied keeps the old images for an hour. Keeping the transcript instead would have cost hours of every lane's entries for one stuck table.

That costs a listing for each backup, and a GET and a PUT for each spill that a backup finds unfolded.

A restore did not read the copies at first, so a spill that was lost together with the catalog became a hole beside its sound copy. It does now (`TestASpillThatIsLostWithTheCatalogIsReadFromItsCopy`).

**At level 2** no copies were made, though `ea5e78b` only overlooks them. They are now made there too: `TestAtLevelTwoASpillThatIsLostAfterTheTranscriptLosesNoEvent` fails without that.
After a way back, the copies that were needed at that moment stay until a later release runs again.

**Still open while an earlier release runs below level 3:** `TestAtLevelTwoAnEarlierReleaseLosesNoEventWithASpill`. Its node deletes the transcript by its own rule, makes no copy, and nothing that this release stores holds it back.
So there is no fix but to restart it with this release.
