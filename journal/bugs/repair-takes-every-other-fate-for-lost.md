# A repair took every event that was not known to be committed for lost

**Found by** independent testing of the operator's tools.

**How it showed.**

| Case | What the repair did |
|---|---|
| One of a segment's two copies is lost while its transaction is open | Called the event gone. `--accept-loss` made it a hole, and the commit was then confirmed |
| A spill is lost while a transaction is open | The same, for every event of that transaction |
| An aborted transaction lies between two lost segments | Failed for ever with "a block was damaged while the repair ran" |
| A table file is lost 18 minutes after a restore, which still keeps its segments | Called its committed events gone, since the ledger had forgotten them |
| Both copies of an open transaction's segment are lost | Made the hole, and let the rest of the transaction commit |

**Cause.** A block's rows were dropped unless the ledger said "committed". To the rest of the repair they then looked like rows that no object has. Nothing looked at which transactions a new hole was in.

**Fix.** `repair/transactions.go` judges spans from the entries, before any block is read, and names all four fates.

- Aborted is a hole with that cause, even if its block is lost.
- Undecided stops the lane, as it stops a fold. If such a transaction has lost events, `--accept-loss` first aborts it in the ledger and waits until that is confirmed (`repair/undecided.go`). It needs no broker for that.
  Where entries are lost too, it aborts whatever was open in their partitions at its first look.
- Unknown says nothing of a row. The file that is being replaced decides: its hole map, or the number of its holes. A restore now keeps its entries without the spans that had committed, so those need no ledger.
  What none of these decides is reported as in doubt, and not as gone.
- For entries that no table has, unknown proves that a batch came after its transaction was forgotten. The fold and the repair share that rule, `lane.Fate.WhileUnfolded`.

**Not chosen.** A hole map for every file with an aborted event would place all of them, for a PUT and a pass over the rows in each such fold.
A ledger that forgets nothing while a restore keeps segments would grow until the operator releases them.

**Cost.** Damage at or behind an open transaction is repaired only once that has ended, by another run. Meanwhile readers use the segment's copy, if it has one. A loss that also has other events takes a second wait of 20 s.
The report has a new list, `aborts`.

**Tests.** `test/sim/transaction_repairs_test.go`.
