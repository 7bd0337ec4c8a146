# One throttled name made the sweep repeat a thousand deletions

**Found by** an independent review against S3's documents. Against a mock with S3's budget of 3,500 writes a second, the peak's sweep failed after 30 s, and 8% of other writes were refused. It broke promises 13 and 21.

**Cause.** S3 counts each name of a bulk delete as a write, and refuses single ones inside a 200. Tarn took that for a failure of the request, and sent all names again, unpaced. It did so for `AccessDenied` too, until the call's deadline.

**Fix.** A reply that deletes any name is progress, and only the others go again. For ten minutes after a throttled deletion, a node sends 1,500 names a second, 250 at a time. A denial is final.

**Wrong guess.** The first version believed a reply that was silent about some names. An older test showed why not: such a reply may not be the store's at all. It is repeated whole, as before.

**Cost.** None on a store that does not throttle. On one that does, a sweep is capped at 1.5 times what the peak needs.

**Tests.** `TestOnlyTheThrottledNamesOfABulkDeleteAreSentAgain`, `TestOnlyThrottlingSlowsDeletions`, `TestPacedDeletionsLeaveRoomForSegmentsAndThePaceEnds` and `TestADeniedDeletionIsNotRepeated`. The review's mock was not run again, and nothing ran on Amazon.
