# Retention could be later than documented

**How it showed.** Found by reading, and then shown by the tests below. With `table.lag.ms=900000` and a retention of four minutes, the stream kept an event for over
six, which is the promised limit. And in a table of seven bands, a pass left expired files of the first band behind, and took itself to be done.

**Cause.** A file expires whole, and only merged files were held to a quarter of the retention: a folded one could span thirteen minutes.
A pass gave each band an equal share of its 2,048 files, and went on at once only if it had dropped half of that number.

**Fix.** A table is folded at least once in a quarter of its retention, though no more often than with the default lag. What some bands leave of their shares goes to the others.
A file that is folded after the compactors were down can still span more, up to an hour: see [what was done about that](lowered-retention-is-late.md).

**Tests.** `TestLongLagDoesNotMakeRetentionLate` and `TestOneBandOfManyMayDropMoreThanItsShare`. Both fail without the fix.

**Cost.** More files for a table with a long lag and a retention of under an hour.
