# Open: tables fall behind for as long as the store is very slow

Neither case loses anything, and `live` does not depend on commits.

**Every request is over 3 s late.** A node's window takes that for a queue, and holds its background calls to four at once. `0abc5be` had no window.
`TestAStoreThatIsOnlyLateIsStillUsedInParallel` shows it: at 3.5 s, 460 calls are made of 5,485 that the store would have served.

One node cannot tell delay from a queue that others fill, since its own restraint shortens neither. Raising the threshold when the least window does not help
would therefore give tables a larger part of an overloaded store, at the stream's expense. [slow-store](slow-store.md) has the runs on both sides. It was left as it is.

**Every upload takes over about 22 s.** A folded file must be committed within the 45 s by which the sweep's horizon trails, and that takes its own upload and then the commit's.
It is dropped as stale, and folded again. `TestTablesAdvanceWhileEveryUploadTakesHalfAMinute` shows it, and also that the table catches up once the store is well.
A commit could pin its appended proposals as it does merges, but it has room for 32 pins, and a wide table has more files than that. That was not built.

**A queue of over 30 s,** in which every call failed and began again, was mended by that window: see `TestAStoreThatIsSlowForEverybodyWastesLittleAndRecovers`.
