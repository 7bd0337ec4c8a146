# C6, P2: a catalog of one member was trusted on an old disk

**How it showed.** Under `tarn up`, `first` was produced, the member's disk was copied, `second` was produced, and all was restarted on the copy. The topic then held `first, third`.

**Cause.** Nothing in the bucket was newer than the disk. Marks came seconds apart, and only from compactors.

**Fix.** [Every acknowledged event is in an image](a5-lost-catalog-loses-events.md), with or without a compactor, and [nodes refuse a catalog whose stamp is older than an image](c2-old-catalog-passes.md).
`tarn restore` then brings the events back.

**Test.** `TestACatalogFromBeforeTheLastAcknowledgementIsRefused`.

**Cost.** That of those two fixes.
