# A broker denied a right of which it had not heard

**Who found it.** Independent testing of secured clusters.

**How it showed.** For up to 30 s, a broker without the catalog refused by the ACLs that it knew. Clients take a denial as final, so a producer's events failed (promise 130). A healthy broker did the same until its watch fired.

**Cause.** Logins were confirmed with the catalog before a refusal, and ACLs [were not](../stale-rights.md), for fear of a read for each refused request.

**Fix.** No "no" is final before `Warrant.Confirm` has read the catalog, once for a request. If the right is there, the request goes on. If the catalog does not answer:

| Request | Answer |
|---|---|
| Produce, Fetch, Metadata, ListOffsets | After a second at most, the retriable error that an unknown topic gets there. The request's other topics are served |
| Any other over Kafka | A closed connection, as when the lease has run out. No one error is retried by all clients in all of these |
| HTTP | 503. So is a handler's own 403, or its 404 after a "no", if the user's ACLs turn out to have changed |

A list of all topics still leaves out what the broker believes hidden. That is no denial, and clients ask again.

**Not chosen.** Denying only while the lease is young leaves the same bug for that long. Answering the whole request again cannot be done for one that has changed something.

**Cost.** A denied request waits for one small read. Concurrent ones share it, so a broker has one in flight however many are denied: the same as for unknown topics. During an outage of the catalog, a client that really lacks the right retries instead of failing.

**Tests.** `TestBrokerThatIsCutOffDeniesNoRightThatWasGranted`, `TestANewRightWorksAtOnceOnABrokerThatHasNotHeardOfIt` and `TestNoRouteDeniesARightOfWhichItsNodeHasNotHeard`.
