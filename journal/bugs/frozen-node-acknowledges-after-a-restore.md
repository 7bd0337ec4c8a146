# A frozen node acknowledged after a restore, misled by the store's dates (narrowed)

Events are now guarded by [chains](../chains.md). What remains below holds for commits and changes.

**Who found it.** Independent testing of [the lease](../lease.md).

**How it showed.** A machine was frozen throughout a restore, and counted a PUT that the restore had missed. Either the store dated that PUT by its start, or the server that answered it was behind.

**Cause.** The lease assumed two things of the store's clocks, and nothing checked either.

## What failed: a look after each PUT

Only that needs no clock. [The first attempt](what-no-restore-can-see.md) shared the looks. This one gave each PUT its own, and took the quickest two of three answers: [the patch](../set-aside/look-after-each-put.patch).

| In simulated time | The lease | Shared looks | Unshared looks |
|---|---|---|---|
| Producer to consumer, p50 and p99 | 233 and 407 ms | 673 and 997 ms | 463 and 749 ms |
| A commit, p50 | 83 ms | 223 ms | 160 ms |
| kafka-go that commits each event, p50 | 0.35 s | | 7.1 s |

The second held in health. But five of the sequencer's fault tests failed, since every step of a failover takes two round trips. A cut-off sequencer cost 1.2 s, and a sick writer 1.75 s, against limits of 1 s.
In `TestOverloadMakesFewTerms` batches timed out, and 4 terms at most became 21. So it broke promises under ordinary faults, and we undid it.

A look *beside* the PUT proves nothing, since the freeze can come between its answer and the upload's last byte.

## Fix

Both assumptions are now measured, off the path of a write.

- **A node tries how the store dates.** As it starts, it stores a probe, and stores it again with a stall of 3 s before the last byte. Until the second date has included that stall, no PUT has a date, so a look follows each.
- **A restore measures the store's clocks.** It asks for 256 absent names, and waits longer by as much as their dates must differ.

**Tests.** `TestAFrozenNodesPutDoesNotCountThoughTheStoreDatesItsStart`, now through the S3 client, and `TestARestoreWaitsOutAFrozenNodesLeaseOnAStoreServerThatIsBehind`. `TestAStoreThatDatesTheEndOfAPutIsSparedTheLookAfterIt` guards the speed.

**Cost.** Two PUTs as a node starts, and a round trip or two more for the acknowledgements of its first 3 s. With a store that dates the start, or refuses `probes/`, that lasts. A restore makes 256 more GETs within its wait.

**What remained,** until [chains](../chains.md) closed it. A server over 6 s behind that answers none of those GETs, or falls behind after them: `TestAFrozenNodesPutDoesNotCountThoughAStoreServerIsTenSecondsBehind`.
The node then sees just what it would without a freeze, and the restore just what it would of a sound store.

**What the trial broke.** Nodes made it in a restored cluster that was still read-only, and so changed its bucket. `TestABackupFromBeforeAMergeAndASweepIsRolledForward` showed that on a busy machine. It now waits until the restore is accepted.
