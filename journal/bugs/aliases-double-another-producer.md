# One producer's extra connections made another store its events twice

**How it showed.** An independent tester of the clients found it, with no fault. An idempotent librdkafka producer had been [given more connections](../librdkafka-connections.md#unasked).
One without idempotence then ran on that host, with the same default client id, and listed the topics now and then. Of 20,000 events 20,367 were stored, some out of order, with no error.

**Cause.** Any librdkafka with that host and id was shown the aliases if its request looked like a producer's, and the plain list if it did not.
librdkafka closes the connections that a list lacks, and sends what was in flight again, even with `retries=0`.

**Fix.** Aliases are shown only over a connection that has carried an idempotent batch, so a producer without idempotence never sees one.
Making the list the same for all requests would not have been enough: it also changes when a grant grows, and when lanes move.

**Cost.** An idempotent producer that restarts, or that asks for Metadata where it has not produced, is on the plain list until a broker has seen it starve, which took up to 2.3 s.

**Test.** `TestAStarvedProducerIsShownMoreBrokers`, in `internal/api/kafka`. It used to expect aliases on a connection that had sent nothing, which was this bug.
