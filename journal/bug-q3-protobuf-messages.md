# Q3: the produced Protobuf message lost its columns

**How it showed.** With a helper message first in the file, `Order.id` was null and its value in `id_long`. After the file gained a `Batch` of orders, every later `Order` was unfit.

**Cause.** The file's first message always got columns, and first; a message that was another's field never did.

**Fix.** `shred/protobuf_choice.go`. From format level 2 any message gets its columns when the first value that names it is folded, and one that another would rob of a name waits for that.
A message that an earlier version planned is planned again. At level 1, where values cannot add plans, a first message that is only a part is bound last.

Backfill had a fault of the same kind: it read an old row's unknown field by the numbers of any message that had the same index, even in an unrelated schema. A plan now has its
message's name. Plans of level 1 have none, and count as one message only if they share a field and give no number to different ones.

**Tests.** `TestTheMessageThatIsProducedGetsItsColumnsWhereverItIsInItsFile` in `state/schema`, `TestAtLevel1AMessageThatIsProducedKeepsItsColumns` in `shred`,
`TestAnOldRowsUnknownFieldIsNotTakenForAnotherMessages` in `tablefile`.

**Cost.** A plan's `name` is stored, from level 2. A message that waits has no columns while its topic is empty. The first message does not wait for its own parts, or most files
would have to; a part of it that is produced by itself, with a name of another type, gets a second column. Tables that have `id_long` keep it.
