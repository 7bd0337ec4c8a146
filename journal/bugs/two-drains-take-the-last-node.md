# Two drains at once took the last broker

**How it showed.** Independent testing of the operator's tools found it. Both succeeded in 4 of 40 tries.

**Cause.** Each saw that the other node worked, and its commit compared nothing.

**Fix.** A drain commits only while the node that it counted on is not drained, and otherwise decides again.

**Cost.** None.

**Test.** `TestTwoDrainsAtOnceLeaveANodeWorking`.
