# A table whose index was lost waited for an operator

**How it showed.** With the head of its index gone, a table got no new rows until `tarn repair` had run. Nothing was lost.

**Cause.** The index can be made again from the table's files, but only `tarn repair` did that.

**Fix.** A compactor runs that part of the repair (`repair.Indexes`) when a commit, its audit or scrubbing meets such damage. It wants the same damage twice, 20 s apart, reads no events,
accepts no loss, and commits only an index with exactly the snapshot's files. It also replaces damaged starts with their copy.

**Tests.** `TestATableGoesOnAfterItsIndexIsLost`, `TestTheIndexOfAnIdleTableIsRebuiltToo`. The other side: `TestAnIndexThatIsAwayOrSlowForAMomentIsNotRebuilt`, `TestNoIndexIsRebuiltWithoutOneOfItsFiles`.

**Three faults in that fix.**

- A lost head was rebuilt from the stream's starts on. So holes before those, which have no file, were dropped or cut: a compactor refused the index or committed one that disagreed with the snapshot,
  and `tarn repair` called the rest of such a hole lost events. The chain now begins where the snapshot's ranges do. Test: `TestALostHeadKeepsTheHolesBeforeTheStarts`.
- Tables waited their 20 s one after another, so a hundred took over half an hour. Up to 64 now wait together. Test: `TestManyIndexesWaitForTheirSecondLookTogether`.
- One failed read of a lane ended a look, so a wide table was never mended while the catalog failed one read in fifty. A lane now gets three tries. Test: `TestAWideIndexIsMendedThoughSomeReadsOfTheCatalogFail`.

On real processes under load, all index objects were deleted three times, with DeleteRecords in between and compactors killed and paused. No event was lost, and no start fell.

**Cost.** The audit makes up to two more GETs for a table, within the same rate. While it rebuilds, a compactor holds that table's index and list of files, which `--memory-mib` does not count.
Pages [joined the audit later](lost-index-page-is-not-rebuilt.md).

**Still open** if the snapshot is lost at the same time. Nothing then says which of the folder's files are the table's, and the sweep may have listed any other, so a repair copies every file.
That is not started unattended: it would choose among rival files by one listing, and rewrite the only copy of the whole table outside `--memory-mib`. Test: `TestATableGoesOnAfterItsIndexAndItsSnapshotAreLostTogether`.
