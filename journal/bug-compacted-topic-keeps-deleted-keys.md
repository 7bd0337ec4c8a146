# A compacted topic kept ten times its live data

**Found by** independent testing of tables: 900 of 1,000 keys of 20 KB were deleted, and no pass began. It broke promise 138.

**Cause.** The tombstones were under half of the rows, and nearly none of the bytes.

**Fix.** Each new row counts for at least the bytes of an average clean one, which it may supersede.
That alone failed a second test: 20 large updates of one key beside 800 tombstones left 7.8 times the live data. So a pass also begins once the new bytes and those that they may supersede are two thirds of all.

**Cost.** Passes come about twice as often: the index cannot tell that case from plain updates.

**Test.** `TestACompactedTopicShrinksWhenMostKeysAreDeleted`.

**Still open.** A few tombstones for values far above the average begin no pass. The index knows no single row's size.
A pass after any new row would end that, and with it the meaning of `min.cleanable.dirty.ratio`. Each pass could instead record how few rows hold half of the bytes. Neither was built.
