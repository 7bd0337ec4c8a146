# Features and speed work were set aside

**Status:** partly. Transactions, `latest`, erasure, the Helm chart and log buckets have come back. [The index](README.md#set-aside) says what has not.

**The problem.** After `8a7b0f77`, a large body of work added transactions, `latest`, erasure, undelete, publishing, a Helm chart, other clouds, and tuning of the write path. It failed CI twice, and broke four promises in its own check.
Meanwhile independent testing of `8a7b0f77` found bugs that lose data or answer wrongly in plain use, and that work fixed none of them.

**The choice.** Correctness comes first, on the smaller code. `972f6078` holds all of that work as one commit; its own commits were not kept. `5b06e0c6` returns the tree to `8a7b0f77`, so reverting it brings the work back.
Only fixes of bugs that `8a7b0f77` has were taken from it, each with its own entry.

**Its design entries** are in [set-aside](set-aside). They describe code that is not in the tree. Those of the features that have come back have left that folder.
