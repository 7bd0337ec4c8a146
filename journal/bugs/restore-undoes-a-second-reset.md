# A restore undid a confirmed reset of a group

**How it showed.** An independent check of clients' records found it. One admin client reset a group to 10, and later to 90. After the loss of the catalog the group was at 10, and the account said that no reset was lost.

**Cause.** A second step forward over one connection passed for a consumer's routine commit, which did not wait for the bucket.

**Fix.** Such a commit now [waits for its note](../offset-records.md), at the cost given there. One from outside the group does so with every client.

**Test.** `TestAConsumersConfirmedStepForwardIsInTheBucket` makes just such commits.
