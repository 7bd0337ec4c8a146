# A broker that had been away wrote events into a catalog that was put back

Found by an independent tester of the promises.

**How it showed.** A broker was cut off while 20 events were acknowledged through another, and all disks of the catalog were put back. On its return it took new events, and a consumer read those at the acknowledged ones' offsets.
ListOffsets gave an end far behind. The broker noticed within about 10 s.

**Cause.** After [an absence](c2-old-catalog-passes.md) a node held its catalog against the bucket only before it stamped. Acknowledgements wait for a stamp, but consumers do not.

**Fix.** That check now comes before any commit that names a new object. The commit waits a second for a verdict, and then goes ahead. At first it waited for as long as it took,
and a topic that does not wait for the transcript stopped whenever `backups/` could not be listed: `TestNeitherAnEventNorItsDuplicateIsAcknowledgedBeforeTheTranscriptHasIt` failed.

**Test.** `TestANodeThatWasAwayGivesOutNoOffsetInACatalogThatWasPutBack` fails without it.

**Cost.** Without a compactor, 2 s without a write count as an absence. The next event then reaches consumers one listing of `backups/` later. Its acknowledgement waited for that listing already. While listings are slow or hang, each absence holds commits back for one second, and each commit makes one more read of the catalog until the check ends.

## Reads

**How it showed.** In a test of one node: with commits held back, it still read a lane from the old catalog, without its acknowledged event.

**Fix.** Fetch and ListOffsets now read the catalog through `Cluster.CheckedCatalog`. After an absence an answer is held back for the same check, and fails only on a verdict.
All reads share one try for each absence, of a second at most, so listings that fail make no read fail.

**Tests.** `TestANodeThatWasAwayTellsNoConsumerOfACatalogThatWasPutBack` fails without it. `TestListingsThatHangCostReadsOneSecondForEachAbsence` bounds the cost. The tester's four scenarios pass both with this and without it, also with their producers taken out, so only the first test shows it.

**Cost.** None while a compactor runs and the catalog answers: the generation moves every second, whatever the store does, so there is no absence. After 2 s without word from the catalog, the next read that needs the catalog waits for a listing of `backups/`, a second at most.
An idle cluster that has lost all its compactors pays that after each such silence.

## Still open

- Groups, topics, users, schemas and tables are read without the check: `TestANodeThatWasAwayReadsNothingFromACatalogThatWasPutBack`. A consumer's fetch at that broker now stops it, which shortens the time.
  `CheckedCatalog` was not tried for them. Routing and groups decide by how fast the catalog answers, and would wait for the store after each of its stalls.
- A node whose listing fails, or takes over a second, reads and commits without a verdict:
  `TestSlowListingsLetNoConsumerBeToldOfACatalogThatWasPutBack` and `TestSlowListingsLetNoOffsetBeGivenOutInACatalogThatWasPutBack`.
- A node that is paused between the check and its commit still sends that one commit: `TestANodeThatIsPausedJustBeforeItsCommitGivesOutNoOffsetInACatalogThatWasPutBack`.
  No later check in the node closes that, since the pause can come after it. The catalog would have to refuse the commit, and it is just as it was when the commit was planned.
