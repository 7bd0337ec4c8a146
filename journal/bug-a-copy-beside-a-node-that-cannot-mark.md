# Open: a fresh copy takes the bucket's place if no running node can mark in time

**How it shows.** In virtual time, a node starts on a fresh copy of the bucket while the running node's store is very slow. The copy passes, and from then on the right bucket is refused.
Events that the running node stores before it notices are not in the copy.

**Cause.** A starting node [asks the running ones for a mark](bug-c9-a-copy-passes-for-the-bucket.md). After 10 s without one it makes its own, even if its knock was taken.

**What was done.** The answer's time was raised from 5 s to 8 s, which is enough for requests of 2 s.

**Left to try.** A node could wait for as long as its knocks are taken. Then none would start, even to serve reads, while the store is full or the running nodes are cut off from it.
That was not built. It would not help beside a paused node, which takes no knock and cannot be told from none.

**Test.** `TestANodeThatCannotMarkInTimeKeepsACopyFromTakingTheBucketsPlace`, expected to fail.
