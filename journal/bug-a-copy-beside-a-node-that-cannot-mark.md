# Open: a fresh copy takes the bucket's place if no running node can mark in time

**How it shows.** In virtual time, a node starts on a fresh copy of the bucket while the running node's store is very slow. The copy passes, and from then on the right bucket is refused.
Events that the running node stores before it notices are not in the copy.

**Cause.** A starting node [asks the running ones for a mark](bug-c9-a-copy-passes-for-the-bucket.md). After 10 s without one it makes its own, even if its knock was taken.

**What was done.** The answer's time was raised from 5 s to 8 s, which is enough for requests of 2 s.

**Built, and not kept.** A starting node knocked again for as long as its knocks were taken, and a late answer to its first one counted. A running node took knocks while it marked, and had a minute for the mark.
If the starting node's own PUT failed too, it started as before, so a full store still served reads. The test below passed, and so did the short tests of `test/sim` and `internal/recovery`. No real processes ran it.
In virtual time, with one running node:

| The running node | A start on the right bucket | A start on a copy |
|---|---|---|
| Needs 8 s or 15 s a request | after 24 s or 45 s | refused |
| Needs 25 s a request, or is cut off from the store | **not within ten minutes** | the same |
| Is sound, but its check of the images after an absence takes 90 s | **not within ten minutes** | the same |
| Finds the store full, as the starting node does | after 10 s | **starts, and takes over with its first mark** |
| Is cut off from the catalog, as when it is paused | after 2 s | **takes over** |

So it closes only part of the bug, and adds ways to stall. Nodes whose keys to the store have expired would keep their replacements from starting.
And a long listing of images would keep out the compactor that shortens it.

**Why some stall is unavoidable.** While no running node reaches its bucket, a copy that lacks nothing yet and the bucket look the same to a starting node, byte for byte and beside the same catalog. A rule that holds back the one holds back the other.

**Left to try.** The same wait, with three changes. The check after an absence needs no deadline. A node that starts unconfirmed should serve reads, but neither acknowledge nor mark, which would cover the full store.
And an operator needs a way to end the wait, besides stopping the running nodes. Waiting for nodes that are registered but take no knock would cover a pause only until their registration runs out.

**Test.** `TestANodeThatCannotMarkInTimeKeepsACopyFromTakingTheBucketsPlace`, expected to fail.
