# A compacted topic kept ten times its live data

**Found by** independent testing of tables: 900 of 1,000 keys of 20 KB were deleted, and no pass began. It broke promise 138.

**Cause.** The tombstones were under half of the rows, and nearly none of the bytes.

**Fix.** Each new row counts for at least the bytes of an average clean one, which it may supersede.
That alone failed a second test: 20 large updates of one key beside 800 tombstones left 7.8 times the live data. So a pass also begins once the new bytes and those that they may supersede are two thirds of all.

**Cost.** Passes come about twice as often: the index cannot tell that case from plain updates.

**Test.** `TestACompactedTopicShrinksWhenMostKeysAreDeleted`.

## A few tombstones for very large values

Those still began no pass, ever. New rows now count against the files with the largest rows first. The index knows no single row's size, so that misses large values among small ones.
For those, a pass begins after six hours if the new rows could supersede two thirds of the bytes at `max.message.bytes` each.

**Cost.** A band that gets few writes can have four more passes a day. They read it whole, and rewrite only what changes.

**Tests.** `TestACompactedTopicShrinksWhenItsFewLargeValuesAreDeleted` and `TestLargeValuesAmongSmallOnesAreDeletedWithinADay`.

**Still open** for those six hours: `TestLargeValuesAmongSmallOnesAreDeletedSoon`. A pass after any new row would end that, and with it the meaning of `min.cleanable.dirty.ratio`. Each pass could instead record how few rows hold half of the bytes. Neither was built.
