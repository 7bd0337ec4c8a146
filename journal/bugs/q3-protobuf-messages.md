# Q3: the produced Protobuf message lost its columns

**How it showed.** With a helper message first in the file, `Order.id` was null and its value in `id_long`. After the file gained a `Batch` of orders, every later `Order` was unfit.

**Cause.** The file's first message always got columns, and first; a message that was another's field never did.

**Fix.** `shred/protobuf_choice.go`. From format level 2 any message gets its columns when the first value that names it is folded, and one that another would rob of a name waits for that.
A message that an earlier version planned is planned again. At level 1, where values cannot add plans, a first message that is only a part is bound last.

The first fix let a file's first message take a name from its own parts, so with `Batch { string id; repeated Order }` first, `Order.id` was still in `id_long`. That file cannot be told from
an `Order` of `Item`s, so the first message now waits too, until the table has some version of it. A map's entry can never be produced, and no longer makes a message wait.

Backfill had a fault of the same kind: it read an old row's unknown field by the numbers of any message that had the same index, even in an unrelated schema. A plan now has its
message's name. Plans of level 1 have none, and count as one message only if they share a field and give no number to different ones.

**Tests.** `TestTheMessageThatIsProducedGetsItsColumnsWhereverItIsInItsFile` in `state/schema`, `TestAtLevel1AMessageThatIsProducedKeepsItsColumns` in `shred`,
`TestAnOldRowsUnknownFieldIsNotTakenForAnotherMessages` in `tablefile`.

**Cost.** A plan's `name` is stored, from level 2. A message that waits has no columns while its topic is empty, so a query that names one fails until then.
Tables that have `id_long` keep it. What is still open is in [its own entry](q3-open-a-guess-keeps-its-name.md).
