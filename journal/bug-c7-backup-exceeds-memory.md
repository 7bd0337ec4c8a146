# C7: a backup took a compactor past its memory bound

**How it showed.** With 786 to 1,189 MiB of groups in the catalog, a compactor that was allowed 2,816 MiB reached 3,239 to 4,667 while it took a backup.

**Cause.** A backup is one object. The node holds its values, their encoding and the compressed form at once, and grew the last two by appending.

**What was done.** [Limits](../docs/limits.md) now keep groups, schemas and layouts to 512 MiB together, so those catalogs cannot be made with the defaults. Encoding allocates each of its two buffers once: 66 MiB for a catalog of 32, where it was 371.

**Test.** `TestEncodingABackupCopiesItOnlyTwice`.

**Still open.** A backup needs about three times its size, outside `--memory-mib`, and a broker takes it if no compactor does. That matters with limits that were raised or are nearly reached,
and with a large catalog from the previous release. The cure is to store backups in parts, which was not tried. `TestABackupNeedsLessMemoryThanTheCatalogHasBytes` shows it.
