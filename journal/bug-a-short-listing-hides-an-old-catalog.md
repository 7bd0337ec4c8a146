# One short listing made a catalog that was put back pass for good

**How it showed.** In virtual time, a catalog was put back while a node was away, and the store ended that node's next listing of `backups/` early.
The node carried on, and from then on the catalog passed every check, without an event that had been acknowledged.

**Cause.** The [check after an absence](bug-c2-old-catalog-passes.md) believed one listing. The stamp that follows it is above every image, so there is no second chance.

**Fix.** `VerifyCatalog` makes two listings at once, and goes by the newer image.

**Test.** `TestOneShortListingDoesNotCoverUpACatalogThatWasPutBack`. It was not played on real processes.

**Cost.** One more listing when a node or a command starts, and after each absence.

**Still open: both listings are short.** `TestImagesThatAreHiddenAtAStartDoNotCoverUpACatalogThatWasPutBack` hides the newest image while a node starts, and the old catalog passes for good.
The catalog must be from after the newest mark, and marks are made every 2 s under load.

No check before the node serves can prevent it. Catalog and store then give just the answers of a sound cluster that stopped before the hidden image, and that must start.
More listings, or a pause between them, only change for how long the store must be wrong. A later look could raise an alarm, but the offsets would have been given out again by then.
