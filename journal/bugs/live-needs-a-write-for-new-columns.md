# `live` was short, or failed, while the catalog took no writes

**Found by** independent testing of the operator's tools, as two bugs.

**How it showed.** The tail had events that needed new columns.

- Before a restore was accepted, `sum(fare)` was 100 for 200. The new version's rows had the untrue error "unknown schema id".
- From 85% of the catalog's quota, every load of such a table failed.

**Cause.** A union read stores the grown layout before it folds, so that all brokers agree on field ids. A read-only cluster went on with the old layout, and a full one gave up.

| Option | Verdict |
|---|---|
| Go on with the old layout in both | The short sum |
| Fail in both | An operator could not look at the table before accepting a restore |
| **Grow a layout in the broker's memory** | Chosen |

**Fix.** If the catalog refuses the layout, the broker grows a private one and folds the whole tail under that by itself. It keeps both until the stored layout changes.
The version skips ahead by chance, since engines cache schemas by id. `tables` does the same for a table that has no commit of this release yet.

**Cost.** Such a load gets no help from other brokers. A name that needs a backfill is away until the catalog takes writes again.

**Test.** `TestLiveHasNewColumnsThoughTheCatalogTakesNoWrites`.
