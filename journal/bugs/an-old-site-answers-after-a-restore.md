# An old site answers after a restore

**Found by** independent testing of the operator's tools, twice in two.

**How it shows.** Catalog, broker and compactor lose their way to the bucket, and the cluster is restored elsewhere. 45 s after the acceptance the old broker gives the end as 5, though it is 10, and calls offset 8 out of range.

**Cause.** Only uploads need [the lease](../lease.md). Reads rely on the patrol, which ignores a listing that fails.

**Fix.** The old site cannot tell this from an outage of the store. So a broker gives an end, searches by time, or calls an offset beyond the end out of range, only under the lease. A writer has that already. Any other broker renews it first.

**Test.** `TestAnOldSiteThatCannotReachTheBucketTellsNoEndAfterARestore`.

**Cost.** After 5 s without the store those answers are errors that clients retry, so lag monitors fail, and no consumer can start at the end. On a broker that writes nothing, one such answer in 5 s takes a GET longer.

**Limits.** A fetch at the old end still gets an empty answer, with the old high watermark. And a machine whose clock stood still goes by its old lease for up to 5 s after it thaws.
