# A merge of a sparse table took far more memory than it had reserved

**How it showed.** One merge of a table of 990 mostly empty columns reserved about 550 MiB, and took its compactor to 2,598.

**Cause.** It reserved by its files' compressed size. Nulls take no bytes there, but each row group's columns take memory.

**Fix.** `2c366c1` had mended it: a file weighs 32 times its footers if that is more than its size, both when a merge is chosen and when it reserves. See [costly-tables](../costly-tables.md).
The run on real processes was not repeated.

**Test.** `TestFilesThatAreMostlyFootersAreMergedFewAtATime`, which fails without that weight.

**Cost.** Such tables have smaller files.
