# V4, P6, P7: one bad or lost manifest stopped a table, or crashed compactors

**How it showed.** A flipped bit renamed a file in a manifest, was copied forward, and stopped the table at its next merge. Another bit made the Avro library panic at each sweep.
A lost manifest, list or `metadata.json` stopped the table for good.

**Cause.** Lists and manifests had no checksum, and nothing rebuilt them.

**Fix.** They have [checksums](../../docs/internals/formats/iceberg.md#checksums), older ones are held against what they describe, and compactors
[rebuild damaged metadata](../../docs/operate/repair.md#tarn-repair) from the file index. All four cases were played again on real processes, and the tables went on.

**Tests.** `TestEveryFlipAndTruncationIsRefused`, `TestNoFlipInAFileWithoutAChecksumIsCopiedForward`, `TestDamageToFilesWithoutAChecksumNeitherPanicsNorTakesMuchMemory` (P7),
`TestDamagedIcebergMetadataIsRebuilt` and `TestIdleTableWithDamagedManifestsMendsItself` (P6).

**Cost.** A table whose metadata is rebuilt loses its older snapshots.

## Metadata that was only briefly missing

**How it showed.** A store denied a table's metadata for 15 s. The compactor rebuilt it at once, which dropped the older snapshots for good.

**Fix.** A file that is missing is waited for, 20 s, by commits and by the audit. Wrong bytes are not, since they can mislead an engine meanwhile.

**Test.** `TestIcebergMetadataThatIsBrieflyMissingIsNotRebuilt`. **Cost.** A table whose metadata is really lost stands, and may fail to load, for 20 s longer.

## The wait came on top of the time to notice

**How it showed.** A manifest was deleted while the compactors were down. DuckDB still got a 404 for it over 30 s after they were back.

**Cause.** The 20 s began only when a commit or the first audit met the loss. In that run the first commit came after 13 s, and the rebuild after 35 s. An idle table took 40 s.

**Fix.** A compactor looks for missing files as soon as a table becomes its own, so the wait begins with the takeover. In three runs on real nodes the rebuild came 23 to 25 s after their start.
A file that is lost under a running compactor can still take a round of audits and the wait, 40 s, during which queries fail with an error.

**Test.** `TestIcebergMetadataThatWasLostBeforeATakeoverIsWaitedForOnlyOnce`. **Cost.** One more reading of a table's current metadata at each takeover, within the audits' budget.

## Still open: queries fail until the rebuild

Engines read the metadata from the bucket themselves, so nothing can stand in for a lost file. A rebuild without the wait would bring back the bug above, in which a brief denial costs the older snapshots for good.
One that keeps those snapshots would need no wait, but was not tried. **Test:** `TestATableCanBeReadSoonAfterItsManifestIsLost`, expected to fail.
