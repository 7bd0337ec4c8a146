# A query for a new enum symbol missed rows until their backfill

**Found by** the author of [the rule for inexact cells](../inexact-cells.md).

**How it showed.** A producer sent number 1 before a version called it `PAID`. Once one did, `state = 'PAID'` lacked that row until the backfill, with no error.

**Cause.** A new symbol adds no column, so no name waited for it.

**Fix.** A Protobuf enum's column gets a gain when a version names a new number. Rows with digits have leftovers, so only such files count.

**Cost.** In a table with leftovers of any kind, the name is away until those are read.

**Test.** `TestAnEnumsNameWaitsForTheRowsThatHaveDigitsForANewSymbol`.
