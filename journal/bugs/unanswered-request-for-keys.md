# One unanswered request for keys stopped a node's use of the store

**Found by** an independent review against Amazon's SDK, with a mock of STS that held one request open. Every PUT failed for five minutes with "no answer in time", which blamed the store. It broke promise 43.

**Cause.** The SDK's cache asks for keys only once they have expired, shares that request among all callers, and strips their deadlines from it. Neither Tarn's HTTP client nor the SDK's own for a container's agent had a timeout.
The keys that `tarn-sql` borrows had half of the fault: they were dropped at half their life, though their renewal had failed.

**Fix.** One cache for every source of temporary keys. It renews beside the requests whenever half of the remaining life is gone, and keeps the old keys until they expire. A request for keys ends after five seconds.

**Rejected.** The SDK's `ExpiryWindow` only moves the moment at which all callers wait.

**Cost.** Twice as many requests for keys. A source that gives the same keys until shortly before their end, as EC2's does, is asked about seven times for each.

**Tests.** `TestAnUnansweredRequestForKeysIsMadeAgain`, `TestAnUnansweredRequestToAContainersAgentIsMadeAgain` and `TestKeysOutlastAnOutageOfTheirSource`. Nothing ran on Amazon.
