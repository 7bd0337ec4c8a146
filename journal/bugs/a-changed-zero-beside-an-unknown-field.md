# A Protobuf row with an unknown field missed backfills once a zero had changed

**Found by** the author of [the fix for rows without leftovers](a-changed-zero-ends-backfills.md).

**How it showed.** `tip` was added and made `optional`, and `fee` was renamed. An older row with an unknown field had no `cost`, and an error.

**Cause.** A row with leftovers borrows every later field as the newest version has it. Its stored 0 would have become null, so the whole reading was refused.

**Fix.** Such a row is read once more, without borrowing the fields whose zero has changed and which it does not have: `shred/zeros.go`.

**Not chosen.** Borrowing nothing would show a zero in place of a value that the row does have.

**Cost.** Up to 16 more shredders for a file with such rows.

**Still open.** A row beyond those ([since fixed](../names-follow-the-decoder.md)) keeps its error. So does one whose list has such a field in only some elements. That needs a zero for each element, and was not tried.

**Test.** `TestARowWithAnUnknownFieldStillGainsOnceItsZeroHasChanged`.
