# `tarn upgrade` returned before the bucket had an image of the new level

Found by an independent tester of the operator's tools.

**How it showed.** A cluster was upgraded from level 1 while its nodes were stopped, and then lost its catalog. Acknowledged events became a hole, and a group lost its offsets. With nodes running the window was short.

**Cause.** The command raised the level and left the first image to the nodes. Until then the newest was a recovery root, which has neither entries nor groups.

**Fix.** It stores that image itself, as the other commands that change the catalog do, and fails if it cannot. Running it again finishes the job.

**Test.** `TestOnceAnUpgradeHasReturnedTheBucketHasEveryEntry` fails without it.

**Cost.** The command takes an image's time longer, and 2 s more if no node runs, since it first makes sure that its bucket is no copy. From level 1 it has the whole catalog in memory once.
Beside a damaged value it raises the level, and then fails with that value's key.
