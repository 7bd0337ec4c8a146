# An upgrade dropped a borrowed Protobuf cell

**Found by** the random histories, on one of 500 new seeds.

**How it showed.** A row had a message that its own version lacks. A later version renamed that message and dropped a member. The upgrade from format level 2 then made the member null, and gave the row an error.

**Cause.** A row borrows a message from its newest version. A backfill refuses a reading that loses a cell, but an upgrade takes any.

**Fix.** An upgrade refuses it too, if it met a field for which it had no place. The row keeps its cells.

**Cost.** Such a row lacks the newer columns, and its error says so.

**Test.** `TestAnUpgradeKeepsABorrowedCellThatTheNewestVersionHasDropped`.
