# A restore took a table back

**Found by** the independent check of the promises, in four of five losses of the catalog just after a commit.

**How it showed.** A query saw 1,469 rows, and after the restore 1,048. The lost snapshot's number then went to another.

**Cause.** A load showed the catalog's root at once, and a restore has the newest image's.

| Option (only the last two were built) | Verdict |
|---|---|
| A commit first stores its root in the bucket | A PUT for every commit, and a restore cannot tell which of two rivals won |
| The restore folds the tail again | The rows come back, but not the snapshot that a streaming reader holds |
| Show the root that the transcript has | The catalog keeps 10 s of history. Beyond that each broker would search hundreds of images, just when the store is in trouble |
| A load waits for the transcript, but at most 10 s | The check of the promises then saw a table go back again |
| **A load waits for the transcript** | |

**Fix.** `tables.<topic>` is answered once the transcript has its root. Every node follows that revision already, so the wait makes no request and causes no image.
It depends on no one node: a broker that waits 0.6 s in vain takes the turn to record. `live.<topic>` does not wait, since it has no history, and all its rows outlive the catalog.

**Cost.** A load within about half a second of a commit waits out the rest. While no image can be stored, a table with a newer commit cannot be loaded from `tables`, and the error says why.

**Tests.** `TestARestoreTakesBackNoSnapshotThatWasShown`, `TestNoIdentityIsGivenOutTwice`.
