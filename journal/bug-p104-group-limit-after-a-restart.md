# Promise 104: a restart lets groups past their limit

**How it showed.** Groups were at a limit of 16 MiB. Three times the only broker was killed, and 15 s after it was ready 300 new groups committed at once.
It admitted 7, 2 and 65 of them, which left 22 MiB. On a secured cluster, a user who was at her own limit got one more group in the same way.

**Cause.** A broker's census begins empty. It counts the groups in the catalog only after it has let groups grow, or has refused one, and admits what arrives meanwhile.

A broker that had made no group for a while was as blind to what the others had admitted since.

**Fix.** Before a broker serves a group that does not exist, it counts, unless it has just done so: within a second, or ten times as long as a count takes.
If that count fails, the older one is used. Without an older one it tries again for ten seconds, and clients are told to retry.

**Tests.** `TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit` and `TestABrokerThatHasBeenIdleAdmitsNoGroupBeyondTheLimit` fail without it.

**Cost.** A request about a group that does not exist can wait for one more read of the catalog, of all groups' heads. Groups that exist wait for nothing.
