# A restore took a catalog that was put back for the newest state

Found by an independent tester of the promises.

**How it showed.** A broker was cut off, a topic was created and written through another, and the catalog's disk was put back. The first broker committed one write to it before it noticed.
After `tarn restore` the topic and its acknowledged event were gone, and the account told of nothing.

**Cause.** A restore takes a backup of what is left in the catalog, and ranks it among the images by the revision of its newest key. That late write had a higher revision than any image, as any has in a shared etcd.

**Fix.** That backup, and each of its keys, counts as no newer than the catalog's stamp. A catalog is stamped after each image is read, so this is newer than the images whose changes it has, and older than the others.

**Test.** `TestALateWriteDoesNotMakeACatalogThatWasPutBackTheNewestImage` fails without it.

**Cost.** One more read in such a restore. Level 1 has no stamps, and is as before.
