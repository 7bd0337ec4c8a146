# The console's offsets were too low after any hole

**How it showed.** Independent testing as a user found it. After 25 of 100 events were erased, a topic's page gave 75 as the next offset. One aborted transaction did the same.

**Cause.** The page added counts of events to the start offset.

**Fix.** The broker sends offsets and counts as separate numbers. A reset, which counts offsets, now says that the group will read "up to" so many events again.

**Cost.** None.

**Test.** `TestHolesCountTowardsThePicturesOffsets`.
