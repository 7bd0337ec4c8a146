# Commits that were sent together timed out in a healthy cluster

**How it showed.** In the simulation, a client sent the first commits of 160 partitions without waiting for replies, as one does that commits each event in the background.
After 33 of them it got `COORDINATOR_NOT_AVAILABLE`.

**Cause.** Such commits had just been made to [wait for the bucket](commits-lost-with-the-catalog.md). A connection carries out one request at a time,
so each waited for an image of its own, while the patience of all ran from their arrival.

**Fix.** While a commit waits, its connection carries out the commits that are queued behind it, up to the first other request (`api/kafka/offset_commit.go`).
They share the next image. Effects and replies keep their order.

**Test.** `TestCommitsThatAreSentTogetherShareTheirWaitForTheBucket`, which fails without it.

**Cost.** None measured. Commits still wait in turn over a [plain connection](../../docs/use/groups.md), and if each names more than about a hundred partitions.

**Still open.** Another kind of request ends the sharing, since it must see no later commit. With an `OffsetFetch` after each commit, the refusals began after 30 to 33 commits in fifteen runs.
`TestQueuedCommitsWithOtherRequestsBetweenThemAreConfirmed` shows that, and is expected to fail. No fix was tried.
