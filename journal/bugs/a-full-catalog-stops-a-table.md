# A table that committed just before an outside etcd filled could not be loaded

**Found by** independent testing of the operator's tools. [An earlier fix](a-restore-takes-a-table-back.md) had caused it.

**How it showed.** Each load from `tables` failed after 25 s, until the alarm was lifted.

**Cause.** A load waited for the transcript to have the table's root. Storing an image takes a stamp in the catalog, and so does saying that it is stored.

| Option (only the last was built) | Verdict |
|---|---|
| Show the newest root while the catalog is full | An operator may well replace a full catalog by a restore, and the table then goes back |
| Keep the root before in each root | Several commits can be missing from the transcript, and a restore gives all revisions anew |
| **After 3 s, show the root that the transcript has** | The names of images tell which has a value of some revision, so that takes one listing and two images |

**Fix.** `Recorder.Showable` reads the cursor afresh, so no broker shows less than another has shown. If the cursor or the image is lost, the load waits as before.

**Cost.** While the transcript stands still, for whatever reason, each load of such a table takes 3 s and gives the older snapshot. A broker reads one image at a time, and remembers the roots.

**Test.** `TestATableIsShownAsTheBucketHasItWhileTheCatalogIsFull`.
