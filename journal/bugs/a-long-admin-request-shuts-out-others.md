# One long admin request held up all others, and the operator's revocation

**Who found it.** Independent testing of the guards.

**How it showed.** While one CreateTopics made 4,500 topics, another user's DescribeGroups waited for 68 s. Beside one IncrementalAlterConfigs that named a topic 90,000 times, `tarn acl delete` and `tarn user delete` timed out too (promises 50, 58, 103).

**Cause.** Changes are paced, and a request kept its claim on the `working` budget to its end. One claim may be all that large claims share, and every listing is a large claim.

**Fix.** The rule that JoinGroup and Fetch had now holds for each request that makes its changes one by one: what lasts as long as its client likes is charged to its connection, and keeps no budget.
And a user who may alter ACLs has a budget that nobody else can use, for the requests that a revocation needs.

**Not chosen.** Moving any request's claim after some time: during a stall of the catalog a crowd of ordinary OffsetFetches would then be shed, where now it waits. A limit on a request's time would fail bulk changes that work today.

**Cost.** 8 MiB. A request that keeps more than an eighth of the broker's memory loses its connection: 20,000 new topics with three settings each, at 512 MiB. A Produce behind a change on the same connection is read only when that has ended.

**Tests.** `TestALongAdminRequestShutsOutNobody` and `TestARevocationGetsThroughWhateverOthersHold`.
