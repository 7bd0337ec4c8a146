# A flipped bit could move a nested null

**Found by** testing the read-back with flipped bits. A null struct became an empty one, and the file was written.

**Cause.** The sums covered values and events. Such a null is in neither.

**Fix.** A writer keeps a CRC of each nested column's levels, taken with its other sums, and the read-back compares it. Nothing new is stored.

**Cost.** Two passes of CRC-32C over those levels. It was not timed.

**Test.** `TestABitThatMovesANestedNullAfterItsRowWasSummedFailsTheFile`.

**Still open.** Sums are taken every 64 rows, so a level is unguarded until then. Summing each row would cost a pass over all columns, and only narrow the gap.
