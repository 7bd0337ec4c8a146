# A restore from an old file skipped the events from just before a restart (narrowed)

**How it showed.** Independent testing of [an earlier fix](restore-from-an-old-file-loses-the-tail.md) restarted a broker beside a table that lagged. A minute later the catalog and all images were lost. The events from just before the restart became a hole, though their segment was there.

**Cause.** An old claim was taken only if a later one of its term said that it was committed. A term's last claims have none.

**Not taken.** The next term's base names the last position before it. But if the last claims had only a quicker table's events, they are swept, and the base proves nothing of the one that is left.

**Fix.** Elimination. Every block with an unfolded event is still in the bucket. A claim is taken if no other block could have got its offsets: none that is unplaced, has events of the same partition, and is within a minute of it.
Claims of one term are no rivals if the next term begins exactly where they end.

**A wrong guess.** That any claim of the next term could show this. With its first one swept, two segments came back in the wrong order.

**Tests.** `TestARestoreFromAnOldFileKeepsTheEventsFromJustBeforeARestart`. `TestARestoreFromAnOldFileTakesNoClaimThatWasCut` guards the other side.

**Cost.** Such a restore reads the unplaced blocks twice.

**What remains.** With two rivals, and their late claims swept, the bucket is the same for both orders. They are skipped and salvaged: `TestARestoreFromAnOldFileKeepsTheEventsOfASlowWriter`. [The sweep now keeps late claims](sweep-takes-the-late-claims-of-unfolded-events.md).
