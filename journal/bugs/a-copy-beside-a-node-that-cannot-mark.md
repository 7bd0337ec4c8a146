# A fresh copy took the bucket's place if no running node could mark in time

**How it showed.** In virtual time, a node started on a fresh copy of the bucket while the running node's store was very slow. The copy passed, and from then on the right bucket was refused.
Events that the running node stored before it noticed were not in the copy. Found while [another fix of the marks](a-late-mark-vouches-for-an-old-bucket.md) was being checked.

**Cause.** A starting node [asks the running ones for a mark](c9-a-copy-passes-for-the-bucket.md). After 10 s without one it made its own, even if its knock was taken.
It had looked for the last image before that wait, and the other nodes went on committing after it.

**Built, and not kept: waiting alone.** A starting node waited for as long as its knocks were taken. Beside a node that was cut off from the store it did not start within ten minutes, and nodes whose keys had expired
would have kept their replacements out. Beside a paused node, or on a full store, the copy still took over.

No wait can be right by itself. While no running node reaches its bucket, a copy that lacks nothing yet and the bucket look the same, byte for byte and beside the same catalog.

**Fix.** The wait has an end, and what follows it loses nothing that was acknowledged (`takeover.go`).

- A node knocks again each second, and waits up to a minute while its knocks are taken. A running node takes them while it marks, but not for 4 s after a mark has failed.
- A mark that no running node has vouched for is a *takeover*. The bucket must have the transcript's last image or its segments, and the commit compares that the cursor has not moved since that look.
- A node that starts without a mark, as on a full store, serves reads. It commits no object and stores no image until its bucket has another node's new mark, or it has taken over.
- From format level 3 a takeover writes a key that every commit compares, and that is read with the cursor. A node that finds it changed verifies its bucket first. With the same bucket it goes on, and its caller notices nothing.

**Tests.** These fail without it: `TestANodeThatCannotMarkInTimeKeepsACopyFromTakingTheBucketsPlace`, `TestACopyThatLacksAnEventWhichIsAcknowledgedDuringAStartDoesNotTakeOver`,
`TestANodeWhoseBucketHasLostItsPlaceNeitherCommitsNorAcknowledges` and `TestANodeThatStartsOnAFullStoreTakesOverOnlyIfItsBucketLacksNothing`.
`TestANodeThatCannotMarkKeepsNoOtherFromStarting` and `TestANodeGoesOnAfterATakeoverOfItsOwnBucket` bound the cost. All run in virtual time.

**Cost.** If the store leaves every running node without an answer, another takes a minute to start, and no longer 10 s. Each commit has one more condition, and one that conflicts is followed by a read, as it already was below level 3.
After a takeover, a node commits nothing until it has listed the marks once.

**Still open.**

- Below level 3 there is no such key, since an older node would not compare it: `TestAtLevelTwoANodeWhoseBucketHasLostItsPlaceNeitherCommitsNorAcknowledges`.
  Writing it at level 2 all the same, for the newer nodes' sake, was begun and undone. By its code, `ea5e78b` lists that key in its images, and leaves the value to an older image, where a newer node has not put it.
  Its restore would then go back past those images, and lose events. A second key outside the images would avoid that, but every commit would have to change keys at the upgrade. That was not built.
- A copy can lack objects that were committed and that no acknowledgement rests on, as it can when all nodes were killed: `TestACopyThatLacksAnEventWhichIsCommittedButNotAcknowledgedDoesNotTakeOver`.
  It is then, byte for byte, a bucket that has lost one segment, and that must not keep a cluster from starting. A missing object is an error, and is never skipped.
