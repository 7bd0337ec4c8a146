# A user who may only write could test a guess at a stored event (narrowed)

**How it showed.** A retry is [compared with what is stored](k1-false-retries.md), so its answer says whether the events are the same. There were two ways to ask:

- With another's producer id and one of its sequence numbers.
- With an [old retry](w9-sixth-batch.md) of one's own, which was looked for among everybody's events.

**Cause.** Nothing that was kept said which user had sent a batch, nor, beyond the last five, which producer.

**Fix.** From level 3, both are known.

- A batch's [fingerprint](used-numbers.md) has its user mixed in. A user without Read is refused, as for other events, unless the stored events have that fingerprint under its own name. A relay passes the user on in a tag.
- Entries say which producer sent each batch, so an old retry is found by counting back through them (`state/lane/trace.go`). Each checkpoint stores the entries that it trims, and the sweep leaves them for ten minutes.
  A user without Read gets no search.

| Option | Why not |
|---|---|
| The user in the producer id | Ids must be dense and in time order, for entries, cold runs and holds. And it leaves the second way open |
| A user for each producer in each partition | More memory than the fingerprint, and it too leaves the second way open |
| No search for a user without Read, and nothing in its place | Most producers have none. Java would again be told that a stored event had timed out |
| Give both outcomes the same answer | A refusal stops true retries, and an acknowledgement loses events |
| Trimmed entries in the checkpoint's own object | A quiet lane would keep them for a day, and their loss would count as damage |

**Tests.** `TestAWriterCannotCheckAGuessOfAnotherProducersEvent`, `TestARetryTellsNothingOfAnotherProducersEvents`, `TestAWriterCannotCheckAGuessAtAPartOfABatch`, `TestAWriterCannotCheckAGuessByForgingAFingerprint`,
`TestABatchSaysWhoseItIsAndWhetherThatUserMayRead`, `TestEveryRetryOfAUserWhoMayOnlyWriteGetsItsOffset` and `TestEveryOldSequenceNumberIsTracedToItsBatch`.

**Cost.** One more PUT for each checkpoint, as large as the entries that it trims, and ten minutes of checkpoints' objects in the bucket. Tracing reads the lane's entries from the catalog, once for all old retries of a commit.
A user without Read is told to try again, until it gives up, if its retry is from before its last five batches and their entries are gone: after ten minutes, 64 checkpoints, or a hole.
Its retry is refused if it has been cut into other batches, as in Kafka, or if the producer has logged in as another user since.

**Two true retries that the fix had broken,** both of a user without Read, and older than its last five batches.

| How it showed | Cause | Fix, and test |
|---|---|---|
| A client without a name, such as Java before 2.4, was refused as out of order while the store failed | Entries that could not be read were taken for gone | Only missing or damaged ones are. `TestAnOldRetryIsNotRefusedWhileItsEntriesCannotBeRead` |
| One that spanned `tarn upgrade` timed out for good | Its entry had been trimmed before any were kept, and it no longer got a search | It gets one if all its numbers precede a remembered batch without a fingerprint. That reaches only events which can be guessed at anyway. `TestAnOldRetryOfAUserWhoMayOnlyWriteGetsItsOffsetAcrossTheUpgrade`, `TestAWriterCannotCheckAGuessThatReachesAcrossTheUpgrade` |

**Still open.**

- Batches from before level 3 have no fingerprint, and nothing else says whose they are (`TestBelowLevelThreeAWriterCannotCheckAGuess`). Leaving all their retries in doubt would stop sound producers.
- Once events are gone, the fingerprint alone decides. A writer can try timestamps until its own batch has the fingerprint that its guess would have under the victim's name: 2³² hashes
  (`TestAWriterCannotCheckAGuessAtADeletedEventByForgingAFingerprint`). The attempt below failed.

**A secret in the fingerprint** was built, and not kept. The user was hashed with a secret, a fixed one for the trial, and a retry could match with or without it. The forgery then failed, and batches from before were still known.
But a writer without the secret, which is what `d8df9b6` is at the same format level, refused the true retry of such a batch as other events: for a user without Read, whether its events were still there or gone.
A rolling upgrade or a rollback would so fail events that are stored, which is worse than the leak. It takes a new format level, and a secret that outlives a restore. The cluster's only one, which signs tokens, does not.
