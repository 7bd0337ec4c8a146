# C7: a backup took a compactor past its memory bound

**How it showed.** With 786 to 1,189 MiB of groups in the catalog, a compactor that was allowed 2,816 MiB reached 3,239 to 4,667 while it took a backup.

**Cause.** A backup is one object. The node holds its values, their encoding and the compressed form at once, and grew the last two by appending.

**What was done.** [Limits](../../docs/operate/limits.md#limits) now keep groups, schemas and layouts to 512 MiB together, so those catalogs cannot be made with the defaults. Encoding allocates each of its two buffers once: 66 MiB for a catalog of 32, where it was 371.

**Fix.** From level 3 a node stores groups, schemas and layouts in [parts of 8 MiB](../../docs/internals/formats/backup.md#parts), three at a time. Reading the parts at the backup's revision was rejected:
the catalog keeps a revision for ten seconds, so a slow store would have stopped all backups. Instead the parts come first, and the backup itself has the values that have changed since.
The node holds the keys, a few parts, those values, and the other families.

The upgrade to level 3 would itself have started the transcript afresh, with every value in one image. It now carries on (`TestAnUpgradeDoesNotMakeTheTranscriptCopyTheWholeCatalog`).

**Tests.** `TestABackupNeedsLessMemoryThanTheCatalogHasBytes`, `TestEncodingABackupCopiesItOnlyTwice`, and those of `parts_test.go`: a catalog that changes meanwhile, a lost part, leftovers, and a paused writer.
On real processes, `TestACompactorKeepsToItsMemoryWhileItBacksUp880MBOfGroups` saw a peak of 309 MiB, where `ea5e78b` had 3,112. That is one run each.

**Cost.** A new format. One PUT for each 8 MiB, and a request to the catalog for each 32 keys of those families. A small catalog's are read twice.

**Still open.** Below level 3 a backup must be one object, and needs about three times its size: `TestBeforeLevelThreeABackupNeedsLessMemoryThanTheCatalogHasBytes`. So does the transcript's first image after
an upgrade from level 1, a restore or a damaged cursor, which has every value: `TestATranscriptThatStartsAfreshNeedsLessMemoryThanTheCatalogHasBytes`. Giving that parts was not tried. `tarn backup` and `tarn restore` hold a whole catalog too, in their own process.
