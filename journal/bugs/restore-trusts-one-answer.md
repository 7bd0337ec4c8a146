# A restore gave up an object on one wrong answer of the store

**How it showed.** In a test whose store denies each object once, or leaves segments out of a listing. An image or a segment that was there counted as lost, and its events became a hole.

**Cause.** A restore repeated a read that found damage, but not one that found nothing. It took a segment for gone if one listing lacked it.

**Fix.** It asks three times for an object that is denied, and asks for a segment that is not listed.

**Test.** `TestOneWrongAnswerOfTheStoreLosesNothing`.

**Cost.** 40 ms for each object that is really lost.

## An object that was missing for seconds, and a listing that lacked images

**How it showed.** One listing that lacked the two newest images made a hole of 8 acknowledged events, and took a group's commits back. The account showed no damage.
Images that were denied or read wrong for 15 s did the same. A segment that was unlisted or denied for that long had its offsets given out again.

**Cause.** Nothing names the newest images, or the segments after them, so one listing decided which there were. And the three reads were 20 ms apart.

**Fix.** A restore lists the images, segments and checkpoints when it begins and again after its waits, and asks by name for what a later listing lacks. If any object was denied or damaged, it waits
`--quiet-for` and builds everything anew, until a build gives up nothing that the one before did not.

**Tests.** `TestOneShortListingCostsARestoreNothing`, `TestObjectsThatAreBrieflyMissingCostARestoreNothing` and `TestImagesThatAreBrieflyReadWrongCostARestoreNothing` fail without it.

**Cost.** Two more listings of those folders. A restore that finds damage takes 20 s more, and a second build.

## A store that failed other objects in each build

**How it showed.** A store denied or garbled two old images in one build and the two newest in the next. The fourth build was taken whatever it lacked, so 8 acknowledged events became a hole, though two builds had read them.

**Fix.** A restore notes a checksum of each answer. If the fourth build still gives up something new, and the store has contradicted itself since the third, the restore stops and can be run again.

**Test.** `TestAStoreThatFailsOtherObjectsInEachBuildCostsARestoreNothing` fails without it.

**Cost.** No restore completes while the store behaves so.

That fix at first kept only the last answer to each request. A build lists the images twice, so if the store denied two of them at the first listing and had them at the second, the denial was forgotten.
The build was taken without them, and 8 acknowledged events became a hole. A denial now stands until the build ends. `TestImagesThatAreDeniedForOneListingCostARestoreNothing` fails without that.

## Still open: objects that are hidden throughout

Images that no request shows, from the restore's first to its last, cannot be known of: `TestImagesThatAreHiddenThroughoutARestoreCostItNothing`. With their segments hidden too, offsets are given out again:
`TestOffsetsWhoseImagesAndSegmentsAreHiddenThroughoutARestoreAreNotGivenOutAgain`.

**No format can bring those events back.** Take a catalog that is lost just before some objects would be stored, and one that is lost just after, in a store that hides those objects. The restore has only the bucket,
and gets the same answer to every request in both. It must finish in the first case, so it finishes in the second, with the same result. Waiting longer only moves the limit, and `--quiet-for` does that.

That result need not give the offsets out again. Every restore could skip more of them, in every partition, than can ever have been given out. That was not built: a restore that has lost nothing would
leave such a hole too, where [it promises](../../docs/reference/promises.md) a stream and a table without gaps.

A store might hide them from listings only, which [Tarn's requirements](../../docs/operate/object-store.md) rule out as well. These ways to find them by name were weighed, and not built:

| Way | Why it falls short |
|---|---|
| Each image's name follows from the one before | Several nodes may write the successor of one image, and Tarn needs no conditional PUT. The one that loses the turn, or a late twin of its PUT, could replace the image that acknowledgements rest on |
| One object with a fixed name, rewritten to name the newest image | Likewise a late PUT takes it back. And acknowledgements would wait for one more PUT |
| Marks name the newest image | They are found by a listing too, and come every 2 s. The images after the last mark are those that matter. Their revisions alone do not tell, since an idle cluster leaves marks without images |

A fourth way was [built, and not kept](a-short-listing-hides-an-old-catalog.md): a link beside each image, named after the one before. It brought back images that were only unlisted, but a late link replaces the right one.

Nor would any of them find a segment that no image names, so offsets could still be given out again.
