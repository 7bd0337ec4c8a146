# A flipped bit could move a nested null

**Found by** testing the read-back with flipped bits. A null struct became an empty one, and the file was written.

**Cause.** The sums covered values and events. Such a null is in neither.

**Fix.** A writer keeps a CRC of each nested column's levels, taken with its other sums, and the read-back compares it. Nothing new is stored.

**Cost.** Two passes of CRC-32C over those levels. It was not timed.

**Test.** `TestABitThatMovesANestedNullAfterItsRowWasSummedFailsTheFile`.

## The first 64 rows

Those sums were taken every 64 rows, so a level was unguarded until then.

| Option | Result |
|---|---|
| Compare each level with the row's shape, and shred rows without one twice | Argued. A shape has no levels, and none for a member that is absent. It would be a second shredder |
| Each vector sums its levels as they are appended, weighted by position | Closes the gap. `BenchmarkFold` took 10 to 20% more CPU |
| **The same, unweighted, and checked eight bytes at a time** | Chosen. Medians of twelve runs on a busy machine, in µs an event, before and after: 5.8 and 6.3, 3.4 and 3.2, 7.7 and 7.9, 6.6 and 7.1. Runs differ by more than that |

The sum is taken from the value on its way into memory, so there is no gap, and it replaces the CRC. It notices any one changed level, but not two changes that cancel out.
Test: `TestABitThatMovesANestedNullFailsTheFile`.
