# One failed read cost a table two more intervals

**How it showed.** Found by reading. In the test below one GET of a segment fails, and a table with `table.lag.ms=120000` passed that lag.

**Cause.** The round that met the fault counted as having served the table. The next, an interval later, tried only that entry, and counted too.

**Fix.** A table is not caught up while one of its lanes is cut short by a fault that has not been seen twice. A lasting fault still lets it rest.

**Test.** `TestOneFailedReadDoesNotCostATableItsLag`, which fails without the fix.

**Cost.** Two more rounds, and so up to two more small files, after such a fault.
