# `tarn limits free-schemas` trusted a list that was full

**Who found it.** Independent testing of the operator's tools, twice in two.

**How it showed.** A dead-letter topic had values of 70 schemas of other topics. Six of those were removed, and their ids gave 404.

**Cause.** A layout lists at most 64 such schemas, and the command took that for all.

**Fix.** While any topic's list is full, for values or keys, the command removes nothing and names that topic. So it does while a topic has `table.columns=none`, whose table lists nothing.

**Test.** `TestNoSchemaIsFreedWhileATableMayNameMoreThanItLists` and `TestNoSchemaIsFreedWhileATableListsNone`.

**Cost.** One such topic bars the command until it is deleted. Reading its events would be exact, and was not built.
