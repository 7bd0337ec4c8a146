# Rolling forward went past a segment that was damaged or lost

**Found by** independent review of the code, and then shown on real processes.

**How it showed.** The catalog was put back by eight events, and the first one's segment had a bad bit in its trailer. The nodes started with a warning. All eight were gone, and their offsets went to new events.

**Cause.** A restore takes a trailer that it cannot read for a loss. Rolling forward took it for a segment that was never stored.

**Fix.** It now seals the catalog, so that a restore skips the offsets, salvages the later events and gives an account. Leaving the holes itself would have been a second restore, with no account and no operator.

To seal for every such trailer was too much: one bad bit and a restart would need a restore. So a segment is passed if an entry in the catalog or in its trails names it, and no band has claims beyond a missing one.

**Cost.** A catalog that lost nothing is sealed if, at a cold start, a segment above the horizon has no readable trailer, and either no entry names it or the crash has stranded a claim. Nothing tells that from a put-back.

## A segment that is missing

It showed in the same way. But claims beyond a missing one are also what any crash under load leaves, since uploads overtake each other.

| Option | Verdict |
|---|---|
| Seal, or leave a hole, as a restore does | A plain power cut would need an operator, or leave gaps in the offsets |
| Go by how much later the stranded claims were made | A slow upload looks the same |
| **A claim says how far its band was committed when it was made** | Three bytes in each claim, and format level 5 |

A stranded claim that has seen the missing one committed proves a loss, to a node that rolls forward and to a restore alike.

**What no rule can tell.** If every later claim was made while the lost one was still open, catalog and bucket are byte for byte those of a crash. That is about the last upload's time before a put-back.
To close it, each acknowledgement would have to wait for a second object, stored after the commit, and that one could be lost too. It stays [a known issue](../docs/reference/known-issues/lost-put-back-with-its-last-segment.md).

**Tests.** `TestACatalogThatLacksAMissingSegmentIsSealedIfALaterClaimSawItCommitted`, `TestACrashThatStrandsAClaimLeavesNoHoleAndNeedsNoRestore`, `TestAPutBackPastALostSegmentRepeatsNoOffset`, `TestACatalogThatLacksAnUnreadableSegmentIsSealed`, `TestADamagedSegmentWhoseEntryIsTrimmedCallsForNoRestore`.
