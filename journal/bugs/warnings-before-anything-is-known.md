# A busy broker warned before it knew of any trouble

**Found** by an independent review of why the healthy cluster's test failed on busy cores. In 2 of 22 runs a broker logged "applying backpressure to producers", and in one a PUT that had timed out.

**Cause.** The intake warned as its probe began. But the probe only asks whether there is a queue, and one starved consumer sets it off at 500 ms.
And the write path warned at the first timeout of work that is tried again, where other packages wait for `catalog.FailureStreak`.

**Fix.** The intake warns once a probe has kept the limit, and that still holds producers back three seconds later. The end of the probe would not do: after a passing delay it keeps a limit that holds nobody.
Writes, takeovers, late claims and the wait for a new topic go by `FailureStreak`. Errors that waiting does not cure are logged at once, as before, and the metrics count every failure.

**Cost.** The warning of backpressure comes about four seconds later, and that of writes which time out ten to sixteen.

**Tests:** `TestAProbeThatFindsNoLastingQueueLogsNothing`, `TestALimitThatKeepsHoldingProducersBackIsLoggedOnce`, `TestWritesThatTimeOutAreLoggedOnlyIfTheyKeepDoingSo`.
