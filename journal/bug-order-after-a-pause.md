# Open: a paused broker acknowledges a batch behind its successors

**How it shows.** librdkafka 2.16 with `retries=0` wrote some 49,000 events to 60 partitions, while the catalog was paused, then a broker for 9 s, and then others were killed and drained.
In each of three runs, acknowledged events were out of order: once in 1, 11 and 11 partitions, all at one moment. Release 2.6 beside it had none.

**Cause,** from reading and not traced. The moment is about that of the broker's pause. The producer moves on while its batch waits at the paused broker. [The refusal](bug-p12-order-at-a-move.md)
needs the broker to know that the lane has left since it took the batch. One that has been paused may see the lane only once it is back, or read the batch only then.

**No fix was built.** Left to try: a broker that finds that it has been out of the routing refuses contested batches without a sequence number on all its older connections, for a few seconds.

**Test.** `TestABatchThatWaitedThroughAPauseIsNotWrittenBehindItsSuccessor`, expected to fail. It stands in a routing that shows no move, and pauses no process.
