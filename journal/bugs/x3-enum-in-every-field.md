# X3: one accepted schema put a compactor in a crash loop

**How it showed.** 900 fields of one enum of 20,000 symbols killed the compactor 14 times in a row, and stopped other topics' tables.

**Cause.** A map of all the symbols was built for each field.

**Fix.** Each enum's map is built once. That was in place already: in the first case no node was killed, and the bystander's table was 4 s behind. A stored layout needs no change.

**Test.** `TestPlanningATableIsBoundedWhereTypesAreUsedOften` ("an enum in every field"), which also builds the Shredder.

**Cost.** None.
