# A restore beside an unfinished erasure lost the rest of the erased event's block

**Found by** independent testing of the fix that makes a restore obey every order. No release has it.

**How it showed.** One batch had 102 events. The second was being erased, and only the catalog was lost. The 100 after it became a hole, and the account said that no acknowledged event was lost.
An open transaction that began in the middle of a block lost events in the same way, and then committed.

**Cause.** The restore advanced the table to where the order ends, or where an open transaction begins, which was inside an entry. A lane can go on only from an entry's end, so it dropped that entry and skipped the rest of its offsets.

**Fix.** An order advances a table by whole entries, as a fold does, and stops before the first that has an open transaction (`alignOrderedEnds`).

**Cost.** The restore writes up to one more block's events of each partition into the table.

**Tests.** `TestARestoreBesideAnErasureKeepsTheRestOfItsBlock` and `TestARestoreBesideAnErasureKeepsTheWholeBlockOfAnOpenTransaction`.
