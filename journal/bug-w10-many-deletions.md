# W10: deleting many topics held up every producer

**How it showed.** During one request that deleted 2,000 empty topics, another topic's p99 from send to acknowledgement was 2.7 s.

**Cause.** Every commit compares one key that every deletion rewrites, and deletions came faster than a failed commit could be made again.

**Fix.** `2c366c1` had made it: no node moves that key within 20 ms of its last move ([dear-requests.md](dear-requests.md)). In the first case, played again on it, the p99 was 310 ms and the worst 386 ms.

**Tests.** `TestOneUserMovesTheGuardOnlySoOften` in `internal/state/topic`, and `TestChangingTopicsWithoutRestHoldsUpNoOtherWriter` in `test/bystander`.

**Cost.** A cluster deletes at most 50 topics a second. Those 2,000 took 61 s.
