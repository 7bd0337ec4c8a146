# Promise 104: a restart lets groups past their limit

**How it showed.** Groups were at a limit of 16 MiB. Three times the only broker was killed, and 15 s after it was ready 300 new groups committed at once.
It admitted 7, 2 and 65 of them, which left 22 MiB. On a secured cluster, a user who was at her own limit got one more group in the same way.

**Cause.** A broker's census begins empty. It counts the groups in the catalog only after it has let groups grow, or has refused one, and admits what arrives meanwhile.

A broker that had made no group for a while was as blind to what the others had admitted since.

**Fix.** Before a broker serves a group that does not exist, it counts, unless it has just done so: within a second, or ten times as long as a count takes.
If that count fails, the older one is used. Without an older one it tries again for ten seconds, and clients are told to retry.

**Tests.** `TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit` and `TestABrokerThatHasBeenIdleAdmitsNoGroupBeyondTheLimit` fail without it.

**Cost.** A request about a group that does not exist can wait for one more read of the catalog, of all groups' heads.

## Groups that exist grew past it

**How it showed.** After a restart, a user at the limit made a stored group four times as large. Ordinary offsets passed the reserve in the same way.

**Cause.** Only a group that did not exist waited for a count. And a broker rested for ten times as long as its last count took, so one that was paused for ten minutes in a count made none for a hundred.

**Fix.** A stored group waits for a fresh count too, before it takes a large member or offset, or so many ordinary ones that a count would be due anyway. After a second it goes by the older count. No rest is longer than 50 s.

**Tests.** `TestABrokerThatHasJustStartedLetsNoGroupGrowBeyondTheLimit`, `TestABrokerThatHasJustStartedLetsNoGroupGrowBeyondTheReserve` and `TestABrokerThatWasPausedInACountSoonCountsAgain` fail without it.
The others in `slow_count_test.go` hold that neither a damaged head nor a count that never ends stops groups.

**Cost.** Such a request, and those behind it in its group, can wait for one read of all heads, up to a second each. A commit that adds nothing never begins a wait.
