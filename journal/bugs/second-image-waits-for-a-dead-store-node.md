# With one store node down, new topics timed out

**How it showed.** Independent testing of [the second copy of an image](what-no-restore-can-see.md) paused one of two store nodes. Some creations took 7 to 17 s, and some timed out.

**Cause.** Each copy has four names, and both were waited for. For one image in eight, all four of one copy's were on that node.

**Fix.** Once one copy is stored, the other gets a second. Notes of commits and deletion marks had too few names as well, and now have eight.

**Test.** `TestAChangeIsConfirmedThoughOneCopyOfItsImageHangs`.

**Cost.** Such a change takes a second longer, and has one copy until the next image, as all had before.
