# `tarn move` refused a bucket with another name

**How it showed.** Independent testing of the operator's tools found it. A complete copy with another name, as every copy on Amazon S3 has, was called "not whole".
With `--accept-missing`, or after a restore into such a copy, queries failed for 20 to 40 s, and tables lost their older snapshots.

**Cause.** Iceberg names every file by a URL with the bucket's name. Tarn took a URL of another bucket for damage, and a compactor rebuilt the metadata without its history.

**Not taken.** Reading any bucket's URL as one's own would have passed the audit, but engines follow the URLs, and would have gone on reading the original.

**Fix.** The audit reads each table under the name that it was written with. `snapshot.Writer.Relocate` then writes its lists, manifests and `metadata.json` again, and every snapshot keeps its id and date. A move and a restore both call it.
Thousands of roots fit no transaction, so a move now has two commits. Between them the catalog lists no address, and nodes wait. One that is killed there is run again.

**Tests.** `TestATableKeepsItsSnapshotsInABucketOfAnotherName`, `TestARestoreFromACopyWithAnotherNameHasItsTablesAtOnce`, `TestAMoveThatIsCutShortStartsNoNodeAndStillKnowsTheOriginal`,
and on real processes `TestACopyOfTheBucketIsUsedOnlyAfterAMoveThatFindsEveryObject`, whose copy now has another name.

**Cost.** Such a move reads and writes all Iceberg metadata once. Every restore reads one more object for each table.
