# W10: deleting many topics held up every producer

**How it showed.** During one request that deleted 2,000 empty topics, another topic's p99 from send to acknowledgement was 2.7 s.

**Cause.** Every commit compares one key that every deletion rewrites, and deletions came faster than a failed commit could be made again.

**Fix.** `2c366c1` had made it: no node moves that key within 20 ms of its last move ([dear-requests.md](../dear-requests.md)). In the first case, played again on it, the p99 was 310 ms and the worst 386 ms.

**Tests.** `TestOneUserMovesTheGuardOnlySoOften` in `internal/state/topic`, and `TestChangingTopicsWithoutRestHoldsUpNoOtherWriter` in `test/bystander`.

**Cost.** A cluster deletes at most 50 topics a second. Those 2,000 took 61 s.

## A catalog that is far away

20 ms is time enough only next to the catalog. With 30 ms added to each round trip and deletions through three brokers, another topic's worst acknowledgement took 13.5 s.
The gap is now five round trips if that is longer, up to half a second, and a writer that has lost makes its three reads side by side. The worst was then 1.3 s, and the median 0.9 s.
`TestDeletionsLeaveAWriterTimeThoughTheCatalogIsFarAway` shows the gap. At that distance, deleting 450 topics took 134 s and not 67.
