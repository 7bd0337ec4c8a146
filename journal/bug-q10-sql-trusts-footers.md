# Q10: one flipped bit gave `tarn sql` a short answer with exit 0

**How it showed.** A bit of a column's maximum in Parquet's footer, or of a manifest list's block count, turned 50 rows into 0. `tarn check` missed other flips in that footer.

**Cause.** `tarn sql` skipped rows on the word of bytes that it did not check. Format level 2 had since given lists and Parquet's footer a checksum, and `tarn check` used
both, but `tarn sql` used only the list's. It also trusted the new page indexes and bloom filters, where one bit hides rows in the same way.

**Fix.** It reads both footers and checks them as a repair does. It checks the page indexes and bloom filters before it uses any. It holds a list's number of files
against the snapshot's. A file of level 1 has no checksum for its statistics, so they are used only if the manifest agrees with them.

**What is left.** In a level 1 file of several row groups, a manifest confirms only the outermost bounds. A flip in another one can still hide rows, until
`tarn upgrade` and the backfill have rewritten that file. `TestAFlippedInnerBoundOfALevelOneFileHidesNoRow` shows it, as a known bug. Never using such bounds would fix it, and make every lookup in such a file read its columns whole.

**Tests.** `TestAFlippedBoundInParquetsFooterHidesNoRow`, `TestAFlippedPageIndexOrBloomFilterHidesNoRow` and `TestAManifestListThatHasLostALineIsAnError` fail without it.
`TestAFlippedPageHeaderChangesNoValue` tries what no checksum covers, and passed before too.

**Cost.** A lookup fetches a file's bloom filters and page indexes whole, up to 1.4 MB for each filter, where it fetched 32 bytes of each. The lookups in
[benchmarks-analysts.md](../docs/benchmarks-analysts.md) were not measured again.
