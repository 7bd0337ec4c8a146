# One short listing made a catalog that was put back pass for good

The case that is called open below was closed by [numbered stamps](../chains.md).

**How it showed.** In virtual time, a catalog was put back while a node was away, and the store ended that node's next listing of `backups/` early.
The node carried on, and from then on the catalog passed every check, without an event that had been acknowledged.

**Cause.** The [check after an absence](c2-old-catalog-passes.md) believed one listing. The stamp that follows it is above every image, so there is no second chance.

**Fix.** `VerifyCatalog` makes two listings at once, and goes by the newer image.

**Test.** `TestOneShortListingDoesNotCoverUpACatalogThatWasPutBack`. It was not played on real processes.

**Cost.** One more listing when a node or a command starts, and after each absence.

**Still open: both listings are short.** `TestImagesThatAreHiddenAtAStartDoNotCoverUpACatalogThatWasPutBack` hides the newest image while a node starts, and the old catalog passes for good.
The catalog must be from after the newest mark, and marks are made every 2 s under load.

No check before the node serves can prevent it. Catalog and store then give just the answers of a sound cluster that stopped before the hidden image, and that must start.
More listings, or a pause between them, only change for how long the store must be wrong. A later look could raise an alarm, but the offsets would have been given out again by then.

**Built, and not kept: links.** That argument is for a store that hides an image from every request. One that only leaves it out of listings would still give it up by name.
So beside each image of the transcript went a small *link*, named after the image before and holding the new one's name. The check followed links from the catalog's cursor, and a restore from the newest listed image.
All of this ran in virtual time:

| | With links |
|---|---|
| The test above | passes |
| A restore whose listings lack the last two images throughout | loses nothing |
| The test above, if a second node's PUTs of the image before come late | **the old catalog passes**, since the late link replaces the one that leads on |
| The short tests of `test/sim` | **fail**: links were overwritten 321 times, and no object may ever change |
| PUTs of the transcript | twice as many |
| An acknowledgement's wait for it, at 50 ms a PUT with a log-normal spread | 124 ms for 106, and 295 ms for 265 at the 99th percentile |

Several nodes write a successor to one image whenever the turn passes or a step is repeated, so a name that follows from the past cannot have one content. That is just when the store is in trouble.

An empty object, numbered by a count of the stamps, would never change. It was only weighed. It names no image, so it does nothing for a restore. Each stamp whose PUT fails leaves a gap in the numbers, so no bounded search is sure to find the next. And it costs as much.
