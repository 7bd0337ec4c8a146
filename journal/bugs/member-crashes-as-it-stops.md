# A catalog member of `0abc5be` could crash as it stopped

**How it showed.** Twice on a very busy machine, a rolling upgrade from `0abc5be` found a nil-pointer panic in a member's log. The first stack was that of the old program, as it was asked to stop. The second run kept
only the panic's first line. With 4,000 callers of `Status` on four cores, `0abc5be` crashed so in one stop of 25, and the present code in none of 24.

**Cause.** The member cut its clients off and closed its database, without waiting for their calls. Every node asks for `Status`, which reads the database. Nothing is lost: the database had been closed in order.

**Fix.** The client port waits for its calls. It has since `ea5e78b`, with no test.

`TestARollingUpgradeWithARollbackAndKillsFailsNoProduce` stops the old program too, which cannot be mended, so that test could fail now and then. `tarn chaos` now excuses a nil-pointer panic if the old program logged it
between being asked to stop and its end, and its stack is that of `Status`. Any other crash is a violation as before, and is now reported with its stack.

**Tests.** `TestThePortIsNotClosedUntilItsCallsHaveEnded`, `TestOnlyTheOldReleasesKnownCrashAtItsStopIsExcused`.

**Cost.** None that was measured.

## /version

The client port's `/version` reads the same key, and closing the port waited only for gRPC's handlers. That was found by reading. The panic would be logged, and end only its request.
It is now refused once the member closes its database. Test: `TestARequestThatOutlivesTheDatabaseIsRefused`, which panics in the same place without the fix.
