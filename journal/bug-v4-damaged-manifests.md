# V4, P6, P7: one bad or lost manifest stopped a table, or crashed compactors

**How it showed.** A flipped bit renamed a file in a manifest, was copied forward, and stopped the table at its next merge. Another bit made the Avro library panic at each sweep.
A lost manifest, list or `metadata.json` stopped the table for good.

**Cause.** Lists and manifests had no checksum, and nothing rebuilt them.

**Fix.** They have [checksums](../docs/formats/iceberg.md#checksums), older ones are held against what they describe, and compactors
[rebuild damaged metadata](../docs/tables.md#damaged-metadata) from the file index. All four cases were played again on real processes, and the tables went on.

**Tests.** `TestEveryFlipAndTruncationIsRefused`, `TestNoFlipInAFileWithoutAChecksumIsCopiedForward`, `TestDamageToFilesWithoutAChecksumNeitherPanicsNorTakesMuchMemory` (P7),
`TestDamagedIcebergMetadataIsRebuilt` and `TestIdleTableWithDamagedManifestsMendsItself` (P6).

**Cost.** A table whose metadata is rebuilt loses its older snapshots.

## Metadata that was only briefly missing

**How it showed.** A store denied a table's metadata for 15 s. The compactor rebuilt it at once, which dropped the older snapshots for good.

**Fix.** A file that is missing is waited for, 20 s, by commits and by the audit. Wrong bytes are not, since they can mislead an engine meanwhile.

**Test.** `TestIcebergMetadataThatIsBrieflyMissingIsNotRebuilt`. **Cost.** A table whose metadata is really lost stands, and may fail to load, for 20 s longer.
