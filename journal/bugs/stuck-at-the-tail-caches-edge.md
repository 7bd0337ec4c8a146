# A late consumer stayed at the edge of the tail cache

**Found by** the work on speed, with a load whose consumers were stopped for 10 to 30 s. Four of five caught up. The fifth came to within 7.9 s, and stayed between 7,886 and 7,956 ms for the twelve seconds
until the load ended. The tail cache held about 7.8 s. On separate machines, where it holds 4 to 5 s, consumers had reported being 3 to 9 s late while they waited for their broker nine tenths of the time. That was probably the same.

**Cause.** The consumer's next block had just been evicted, so it waited for a GET. The blocks after it were in the tail cache, and a walk left those alone. During the GET the cache evicted as many as were written in that time.
So the consumer gained a GET's time in each GET's time. Where the edge was under five seconds, its loads also went into the tail cache, and evicted the blocks that it needed next.

**Fix** (`stream/read/edge.go`). The oldest third of the time that the tail cache spans counts as its edge. The replay cache takes over the blocks there that a fetch looks ahead to, without a copy or a GET, and loads those beyond it.

| Not chosen | |
|---|---|
| Pin or touch them in the tail cache | Argued only. The next blocks would be evicted instead, and so on up to the live consumers |
| Take them over during the walk | They took all the room for loading ahead, so the blocks beyond the edge came one segment at a time. The test below failed once in three. They now wait their turn in the fetch's share |

**Cost.** Such a block counts in both caches for a moment. A live consumer pays nothing.

**Test.** `TestAConsumerJustBeyondTheTailCacheCatchesUp`, in simulated time. With seven seconds cached, the consumer was still 5.45 s behind after two seconds. It is now on time after 0.37 s.
