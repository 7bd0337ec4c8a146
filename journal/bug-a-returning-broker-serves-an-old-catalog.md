# A broker that had been away wrote events into a catalog that was put back

Found by an independent tester of the promises.

**How it showed.** A broker was cut off while 20 events were acknowledged through another, and all disks of the catalog were put back. On its return it took new events, and a consumer read those at the acknowledged ones' offsets.
ListOffsets gave an end far behind. The broker noticed within about 10 s.

**Cause.** After [an absence](bug-c2-old-catalog-passes.md) a node held its catalog against the bucket only before it stamped. Acknowledgements wait for a stamp, but consumers do not.

**Fix.** That check now comes before any commit that names a new object. The commit waits a second for a verdict, and then goes ahead. At first it waited for as long as it took,
and a topic that does not wait for the transcript stopped whenever `backups/` could not be listed: `TestNeitherAnEventNorItsDuplicateIsAcknowledgedBeforeTheTranscriptHasIt` failed.

**Test.** `TestANodeThatWasAwayGivesOutNoOffsetInACatalogThatWasPutBack` fails without it.

**Cost.** Without a compactor, 2 s without a write count as an absence. The next event then reaches consumers one listing of `backups/` later. Its acknowledgement waited for that listing already. While the listing hangs, each commit takes a second longer.

**Still open.** Reads are not held back, so until its first such commit or its next look at the bucket the broker answers from the old catalog: `TestANodeThatWasAwayReadsNothingFromACatalogThatWasPutBack`.
The same check before each read would close that, and was not built: after any silence of the catalog, Metadata, groups and deletions would then stop for as long as the store is away.
And a node that is paused between the check and its commit still sends that one commit, as does one whose listing takes over a second.
