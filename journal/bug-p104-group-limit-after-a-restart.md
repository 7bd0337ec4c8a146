# Promise 104: a restart lets groups past their limit

**How it showed.** Groups were at a limit of 16 MiB. Three times the only broker was killed, and 15 s after it was ready 300 new groups committed at once.
It admitted 7, 2 and 65 of them, which left 22 MiB. On a secured cluster, a user who was at her own limit got one more group in the same way.

**Cause.** A broker's census begins empty. It counts the groups in the catalog only after it has let groups grow, or has refused one, and admits what arrives meanwhile.

**Still open.** No fix was tried yet. Nothing is lost, and no answer is wrong.

**Test.** `TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit` shows it, as a known bug.
