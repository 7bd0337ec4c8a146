# Rolling forward went past a segment that was damaged or lost

**Found by** independent review of the code, and then shown on real processes.

**How it showed.** The catalog was put back by eight events, and the first one's segment had a bad bit in its trailer. The nodes started with a warning. All eight were gone, and their offsets went to new events.

**Cause.** A restore takes a trailer that it cannot read for a loss. Rolling forward took it for a segment that was never stored.

**Fix.** It now seals the catalog, so that a restore skips the offsets, salvages the later events and gives an account. Leaving the holes itself would have been a second restore, with no account and no operator.

To seal for every such trailer was too much: one bad bit and a restart would need a restore. So a segment is passed if an entry in the catalog or in its trails names it, and no band has claims beyond a missing one.

**Cost.** A catalog that lost nothing is sealed if, at a cold start, a segment above the horizon has no readable trailer, and either no entry names it or the crash has stranded a claim. Nothing tells that from a put-back.

**Tests.** `TestACatalogThatLacksAnUnreadableSegmentIsSealed`, `TestADamagedSegmentWhoseEntryIsTrimmedCallsForNoRestore`.
