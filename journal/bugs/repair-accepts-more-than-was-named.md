# `tarn repair --object FILE --accept-loss` gave up other files too

**Found by** independent testing of the operator's tools.

**How it showed.** Two topics had each lost a table file. The operator accepted the loss of one by name, and both became holes.

**Cause.** `--object` only chose which files to read. Missing ones were still found by the listing, and one switch accepted every loss.

**Fix.** Each place that gives something up asks `Config.acceptsLossIn` about its own object: files, segments, spills, starts, holds on producers, and open transactions.

**Cost.** Whoever gave both flags to accept everything must leave `--object` out.

**Test.** `TestOnlyTheLossesInNamedObjectsAreAccepted`.
