# A request's permissions are checked again before each commit and reply

**Status:** stands.

**The bug that led to it.** A request went on using a right that had been revoked.

**Who found it.** Independent testing of the guards, in two ways.

**How it showed.** One DeleteTopics named 400 topics, which Tarn paces at 20 a second. The operator took the user's right away after a second, and all 400 were deleted.
And a load of `live` that waited for a hung store was answered, with lent keys, 8 s after its user had been deleted. A waiting JoinGroup succeeded likewise. Each broke promise 58.

**Cause.** Rights were read once, when a request's turn came. Only Fetch looked again.

**Options.**

| Option | Why not |
|---|---|
| A second look in each handler | That is what Fetch had, and some fifty handlers had not |
| Make every check read the newest rights | The check still comes before the wait. And OffsetDelete asks twice about each topic, and would index past a list if the answers differed |
| End every request of a user whose rights have changed | Any change of an ACL for all users would fail everybody's joins and loads at once |

**Fix.** Each request of a user has an `access.Warrant`. Its rights note every "yes" that they give, so no handler has to say what it relies on. Those are asked again in three places.

- **Every commit.** The request's context has the check as a veto, which `Cluster.Commit` calls. Vetoes now add up: before, a handler's own replaced the outer one.
  The group coordinator saves under a context of its own, so it calls the veto before it decides.
- **Every Kafka reply.** One that rests on a lost right is dropped, and the handler runs again, which gives the usual refusal. Closing the connection would have been simpler, but loses the replies to Produce behind it.
  A reply that only tells what became of the request's own changes always goes out.
- **Every HTTP reply.** The gate checks before each write. A refusal replaces the reply, with its headers. A reply that has begun is broken off.

A request with many items renews its warrant for each. Otherwise, losing the right to a topic that is already deleted would refuse all the rest.

**The same mistake elsewhere.**

- DeleteRecords calls for one topic share a commit, so a revoked user's offsets could ride on another's. Now only one user's calls share one.
- A Produce could wait for its quota or for memory after its check. It is checked again before the write path takes it.
- The console's SQL showed an answer however long ago its tables had been loaded. It now asks the catalog about each again. In a secured cluster, a table that was deleted during the query withholds the answer too.

**What stays.** A batch that the write path has taken is committed, or given up after 8 s. That is Kafka's rule too, where a batch is checked when it is appended. A reply to Fetch that is on its way is sent to its end.

**Cost.** In a secured cluster: three small allocations for a request other than Produce and Fetch, and 24 bytes for each right that it uses. A Produce reads the session's rights once more, without allocating.
A console query makes one HEAD for each table. No check reads the catalog.

**Tests.** `TestNoChangeIsMadeByARightThatWasRevokedWhileItWaited` tries each request that changes topics, users, ACLs or quotas. Beside it are `TestRightIsReadAgainAtTheCommit`, `TestLongRequestLosesOnlyTheItemsWhoseRightIsRevoked`,
`TestReplyShowsNothingByARightThatWasRevokedWhileItWaited`, `TestWaitingJoinGroupIsRefusedOnceItsRightIsRevoked` and `TestProduceIsRefusedIfItsRightIsRevokedBeforeItIsAdmitted`.
For HTTP: `TestRequestDoesAndShowsNothingByARightThatItHasLost`, `TestReplyIsBrokenOffWhenItsRightEnds` and `TestAnAnswerIsWithheldOnceItsTableMayNotBeRead`.
For shared commits: `TestAVetoedDeleteRecordsDoesNotRideOnAnotherUsers` and `TestACallersVetoStopsItsChange`.
