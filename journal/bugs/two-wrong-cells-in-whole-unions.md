# Two columns of a top-level union were wrong in the rows of a bare record

**Found by** independent testing, once each, and reproduced by the tests below.

| How it showed | Cause |
|---|---|
| After `Order`, `[null, Order]` and `[null, Order, Refund]`, `value` was null in the bare record's rows | An optional that gains a branch becomes JSON text, which is rendered from a row's own union. A bare record has none |
| After `x.Order`, a union with `y.Order`, and one with both, an old row was in both branches | The first union's readers take it by its short name, and a plan keeps every fill that it has had |

**Fix.** Either column loses its name, so a query of it fails. The record's columns at the top, and its right branch, keep theirs.

**Not tried.** Right cells would take a new kind of fill for the first, and cells that change for the second.

**Cost.** The name does not return, even if no row of the bare record exists. The column is still there, with `_incomplete` after its name. A table that already has such a history loses the name with its next schema.

**Tests.** `TestTheTextOfAUnionHasNoNameIfItLacksTheBareRecords` and `TestABranchLosesItsNameIfItHasRowsThatReadersNowTakeForAnother`.
