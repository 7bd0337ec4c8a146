# One user could take every grant of connections

**How it showed.** It was found by [reading the new code](../security-review-of-new-code.md). Twenty client ids with 1,000 topics each filled the grants for an hour, and no other librdkafka producer could be given more connections.

**Cause.** The bound was for the whole cluster, and a grant did not say whose it was.

**Fix.** From level 3 it does, and a user may have half.

**Test.** `TestOneUserCannotTakeAllGrants`.

**Cost.** A new field. A secured cluster with one user has half the grants. Two users together can still take all.
