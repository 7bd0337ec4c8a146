# O1: a node said "ready" on data that it could not read

**How it showed.** A later program was started on a cluster whose table roots were in an older form. All nodes got ready and acknowledged an event, but none of 47,340 could be read.

**Cause.** Formats had versions, but nothing compared a cluster's with a program's.

**Fix.** [Format levels](../format-levels.md). A node refuses to start on a level that it cannot read, or on roots from before the oldest supported release.

**Test.** `TestANodeThatCannotReadItsClusterSaysWhyAndDoesNotStart`, in `test/upgrade`.

**Cost.** At level 1, a node reads all tables' roots when it starts.
