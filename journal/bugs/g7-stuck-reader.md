# G7: one consumer that did not move on stopped all replay on its broker

**How it showed.** A client fetched the same old offsets of 1,000 partitions once a second. A consumer of another topic got next to nothing in a minute, and no error.

**Cause.** Each fetch renewed its claim on a unit for every partition. Claimed units were never evicted, so nothing else could be loaded.

**Fix.** A fetch for which a cache has nothing may evict claimed units that have been there for three seconds. One that has something to read may not, so a wide consumer does not evict its own.

**Test.** `TestAConsumerThatDoesNotMoveOnHoldsUpNoOther`. **Cost.** A slow, wide consumer may have some units loaded twice when another starts.
