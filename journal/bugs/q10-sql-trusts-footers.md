# Q10: one flipped bit gave `tarn sql` a short answer with exit 0

**How it showed.** A bit of a column's maximum in Parquet's footer, or of a manifest list's block count, turned 50 rows into 0. `tarn check` missed other flips in that footer.

**Cause.** `tarn sql` skipped rows on the word of bytes that it did not check. Format level 2 had since given lists and Parquet's footer a checksum, and `tarn check` used
both, but `tarn sql` used only the list's. It also trusted the new page indexes and bloom filters, where one bit hides rows in the same way.

**Fix.** It reads both footers and checks them as a repair does. It checks the page indexes and bloom filters before it uses any. It holds a list's number of files
against the snapshot's. A file of level 1 has no checksum for its statistics, so they are used only if the manifest agrees with them.

**Level 1.** In a file of several row groups a manifest confirms only the outermost bounds, so a flip in another one still hid rows. Such bounds are no longer used: row groups are
chosen by the partitions in Tarn's own footer, which has a checksum, and by reading the column. The manifests and lists of `0abc5be` have no checksum either, and a wrong bound in one hid a whole file.
`tarn sql` and plans in the catalog now hold them against the files' footers, as a commit does. `TestAFlippedInnerBoundOfALevelOneFileHidesNoRow` and
`TestAWrongBoundInAManifestWithoutAChecksumHidesNoRow` fail without that. Stock engines check neither, and no server can make them.

**Tests.** `TestAFlippedBoundInParquetsFooterHidesNoRow`, `TestAFlippedPageIndexOrBloomFilterHidesNoRow` and `TestAManifestListThatHasLostALineIsAnError` fail without it.
`TestAFlippedPageHeaderChangesNoValue` tries what no checksum covers, and passed before too.

**Cost.** A lookup fetches a file's bloom filters and page indexes whole, up to 1.4 MB for each filter, where it fetched 32 bytes of each. The lookups in
[benchmarks-analysts.md](../runs-analysts.md) were not measured again.
A range filter on a level 1 file of several row groups reads all of them. A manifest without a checksum costs two GETs for each of its files, once in a session of `tarn sql` or in a broker. Neither was timed.
