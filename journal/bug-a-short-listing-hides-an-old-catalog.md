# One short listing made a catalog that was put back pass for good

**How it showed.** In virtual time, a catalog was put back while a node was away, and the store ended that node's next listing of `backups/` early.
The node carried on, and from then on the catalog passed every check, without an event that had been acknowledged.

**Cause.** The [check after an absence](bug-c2-old-catalog-passes.md) believed one listing. The stamp that follows it is above every image, so there is no second chance.

**Fix.** `VerifyCatalog` makes two listings at once, and goes by the newer image. A store that hides the newest images from both still misleads it.

**Test.** `TestOneShortListingDoesNotCoverUpACatalogThatWasPutBack`. It was not played on real processes.

**Cost.** One more listing when a node or a command starts, and after each absence.
