# Once a Protobuf field's zero had changed, older rows never gained a column again

**Found by** independent testing of the clients.

**How it showed.** `tip` was added and then made `optional`, and `fee` was renamed to `cost`. The first version's rows had no `cost`, and an error.

**Cause.** An old row is read with the fields of all other versions, each as the newest has it. So its `tip` was now null where a backfill had stored 0, and a reading that loses a cell is refused.

**Fix.** Such a row is read once more, as a new row of its version would be. That takes its zeros from its plan's fills, which never change.

**Not chosen.** Borrowing the field from the version that gave the zero would spell an enum's real values by older symbols, and so lose other cells.

**Cost.** A second shredder for a file with such a row.

A row with leftovers borrows even as a new one, and needed [a fix of its own](a-changed-zero-beside-an-unknown-field.md).

**Test.** `TestARowStillGainsOnceTheZeroThatItWasGivenHasChanged`.
