# An old site answers after a restore (open)

**Found by** independent testing of the operator's tools, twice in two.

**How it shows.** Catalog, broker and compactor lose their way to the bucket, and the cluster is restored elsewhere. 45 s after the acceptance the old broker gives the end as 5, though it is 10, and calls offset 8 out of range.

**Cause.** Only uploads need [the lease](lease.md). Reads rely on the patrol, which ignores a listing that fails.

**No fix was built yet.** The old site cannot tell this from an outage of the store. So it must say "this is the end" or "out of range" only under a lease, and those answers would then fail in every such outage.

**Test.** `TestAnOldSiteThatCannotReachTheBucketTellsNoEndAfterARestore` is expected to fail.
