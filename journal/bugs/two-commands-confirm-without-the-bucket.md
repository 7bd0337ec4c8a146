# `tarn topic alter --partitions` and `tarn node drain` confirmed changes that a restore undid

**How it showed.** Independent testing of the operator's tools found both. While the catalog log stood still, a repeated change of partitions said "is like that already". A drain was lost when the cluster was killed 0.3 s after it.

**Cause.** The first sent nothing if Metadata had the count already. The second answered after its commit alone.

**Fix.** The command repeats its request, which a broker refuses as needless only once the bucket has the change. A drain, or its end, waits for the catalog log.

**Cost.** A drain takes one log object longer. While the store is away it takes effect at once, but the command fails after 8 s and says so.

**Tests.** `TestARepeatedChangeOfPartitionsIsConfirmedOnlyByABroker` and `TestADrainIsConfirmedOnlyOnceTheBucketHasIt`.
