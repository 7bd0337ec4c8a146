# A pattern of 1 KiB kept a broker's cores after its user was gone

**How it showed.** Independent testing of the guards found it. A user sent ListTransactions with `(?:.?.?…){1000}x` on 40 connections, and hung up. A minute later the broker used three cores, and answered no ListGroups.

**Cause.** Only the pattern's length was bounded, and it compiled to a million instructions. The loop over ids never asked whether its client was there. Groups and JSON schemas each had a way of their own to weigh patterns.

**Fix.** `base/pattern` weighs and compiles for all three. A listing stops when its client has gone, and refuses its pattern once matching has taken both a second and 16 million steps.

**Not chosen.** A bound on steps alone, which are counted for the worst case, and would refuse a list of names in a large cluster.

**Cost.** A pattern of ids may now have at most 16 letters beyond ASCII, like a group's. It may be 16 KiB long.

**Tests.** `TestAPatternOfTransactionalIDsIsWeighed` and `TestMatchingTransactionalIDsEnds`.
