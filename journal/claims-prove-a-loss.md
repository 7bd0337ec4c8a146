# A claim says how far its band was committed, which proves the loss of an earlier one

**Status:** stands.

**The bug that led to it.** Rolling forward went past a segment that was damaged or lost.

**Found by** independent review of the code, and then shown on real processes.

**How it showed.** The catalog was put back by eight events, and the first one's segment had a bad bit in its trailer, or was missing. The nodes started. All eight were gone, and their offsets went to new events.

**Cause.** A restore takes claims beyond a missing one for a loss. Rolling forward took them for what any crash under load leaves, since uploads overtake each other. Nothing stored told the two apart.

| Option | Verdict |
|---|---|
| Seal, or leave a hole, for any stranded claim, as a restore does | A plain power cut would need an operator, or leave gaps in the offsets |
| Go by how much later the stranded claims were made | A slow upload looks the same |
| Seal for an unreadable trailer, unless the catalog or its trails name the segment and no claim is stranded | Built, and taken out. It sealed a sound catalog in 3 of 8 runs of `TestNoDamageGivesAWrongAnswer`. A trail can be damaged too, and no entry names a segment that was never committed, or that has only late claims |
| **A claim says how far its band was committed when it was made** | |

**Fix.** A stranded claim that has seen the missing one committed proves a loss, by one rule for a node that rolls forward and for a restore.
The node seals the catalog, so that a restore skips the offsets, salvages the later events and gives an account.

**Cost.** Three bytes in each claim, and format level 5.

**What no rule can tell.** If no claim of the band was made after the lost one's commit, catalog and bucket are byte for byte those of a crash. That is its last segment, and those that were uploaded beside it.
To close that, each acknowledgement would have to wait for a second object, stored after the commit, and that one could be lost too. That is [a limit](../docs/reference/limits/lost-newest-segment-with-the-catalog.md).

**Tests.** `TestACatalogThatLacksAnUnreadableSegmentIsSealed`, `TestACatalogThatLacksAMissingSegmentIsSealedIfALaterClaimSawItCommitted`, `TestACrashThatStrandsAClaimLeavesNoHoleAndNeedsNoRestore`, and on real processes `TestAPutBackPastALostSegmentRepeatsNoOffset`.

## A broker that saw the commit

A running broker noticed only while the catalog's revision was below one that it had seen, and a restart and a roll-forward soon pass that. A broker that stopped left a statement, which only a restore read.

| Option | Verdict |
|---|---|
| Take a gap in a writer's chain for a loss | A number is taken before its PUT, and a link is stored beside its segment. So a crash leaves the same gap |
| Leave a hole for every stranded claim | Any crash under load would break promise 16's dense offsets, and a lost last segment strands nothing |
| **Hold each roll-forward against the stored statements, and each new era against every broker's memory** | Chosen, and the only one built |

The catalog is sealed, and the restore then leaves a recorded hole, from the same statement.

**Cost.** One more listing in a roll-forward, and a GET for each recent statement. Each broker reads one entry for each of its bands, once in an era. We have not measured either.

**Tests.** `TestAPutBackIsNoticedThoughTheSegmentOfItsLastCommitsIsLost`, `TestWhatABrokerSawSealsNoCatalogThatHasItOrNeedNot`, and on real processes `TestAPutBackWithItsLastSegmentRepeatsNoOffsetIfABrokerOutlivesTheCatalog`.

## A broker that speaks late

That roll-forward waited for nobody. A broker that was merely slower to leave its run sealed the catalog only after offsets had been given out again, and not at all if it exited or its position had been trimmed.

| Whom to wait for | Verdict |
|---|---|
| The announced brokers | The first plan, dropped on reading the code. A broker withdraws its announcement as it leaves a run, which is just when it is needed. A paused one's lasts 2 s |
| Nobody in particular, for a fixed time | Every restart would pay it |
| **Brokers that have put themselves on a list without a lease** | Chosen, and the only one built |

Between two eras each broker compares its memory with the catalog, stores a statement only if something is lacking, and then writes one key. The node that rolls forward waits for those keys, until 3 s after it began, and then reads the statements.
It reads them six more times over the next minute, since a broker that stops has 15 s to store one. A tool that rolls forward waits too, but does not read again.
A trimmed position is sought in the trail, in the background and in at most 256 objects. The search ends at the first claim of the same era, since no catalog is put back within one.

**Cost.** Two commits and one more read for each broker in an era. A broker that died without a word delays one roll-forward by up to 3 s, and is then taken off the list. The bound is a guess, and nothing was measured with 200 brokers.

**What remains** is [a limit](../docs/reference/limits/lost-newest-segment-with-the-catalog.md): every broker that knew is dead, silent for longer, or not on the old catalog's list.

**Tests** are in `internal/recovery/backup/words_test.go`.
