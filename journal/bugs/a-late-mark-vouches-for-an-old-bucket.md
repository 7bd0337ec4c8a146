# A mark that was under way made an old bucket pass, and the right one fail

**How it showed.** In virtual time, a bucket was put back between a node's listing of the marks and its PUTs, as when the node is paused or the store fails over to a replica that lags.
The old bucket then passed for the cluster's own, without the events that had been acknowledged since, and the right one was refused as a copy.

**Cause.** The catalog named the new mark on the strength of a listing from before the PUTs. Writing a lost copy of the named mark again had the same effect.

**Fix.** The marks are listed again after the PUTs, and the new one is named only if the one before is still there. A later change of bucket lacks the new mark.
Lost copies are made up for with a new mark, by the same rule. See [C9](c9-a-copy-passes-for-the-bucket.md).

**Test.** `TestAMarkThatIsUnderWayDoesNotCoverUpABucketThatWasPutBack`. It was not played on real processes.

**Cost.** One more listing and catalog read for each mark, so every 2 s under load and at a node's start. Acknowledgements do not wait for marks.
Making up for a lost copy now needs a catalog that takes writes.

**The second listing did not look for the new mark.** If the PUTs went to a replica and the listing to the right bucket again, the catalog named a mark that this lacked, and the bucket was refused.
A mark that is not listed now fails, and stops nobody: `TestAMarkThatHasLandedElsewhereDoesNotGetTheBucketRefused`.
At first that also failed marks on a sound bucket, if other nodes marked during every listing and had deleted this one: 14 of 300 at about 2 s a request, in virtual time.
The sweep, a backup or `tarn upgrade` would have had to try again. Such a mark now counts as overtaken (`TestAMarkDoesNotFailBecauseOthersHaveOvertakenAndDeletedIt`).

**The second listing made marks too late on a slow store.** At 2 s a request, they no longer fitted into their 5 s. A starting node then got no answer, and its copy took the bucket's place
(`TestANodeOnASlowStoreKeepsACopyFromTakingTheBucketsPlace`). And lost copies added up (`TestANodeOnASlowStoreMakesUpForTheLostCopiesOfAMark`). Both tests pass on the code from before the fix.
An answer now has 8 s, and a mark for lost copies a minute. So a node starts 3 s later if the one that has taken its knock cannot mark. [That has since changed](a-copy-beside-a-node-that-cannot-mark.md).
