# Open: a restarted broker can write a batch behind its successors

**How it shows.** Of two brokers, one was killed as the other woke from a pause, and was restarted. In one of five such runs, librdkafka 2.16 with `retries=0` had events acknowledged behind their successors in three partitions.

**Cause,** from the client's log. The producer had no metadata from after the kill. It sent five seconds of events to the restarted broker, learned at once that the partition had moved, and sent the next ones there.
[The refusal](bug-p12-order-at-a-move.md) is for lanes that a broker remembers having had, and a restart forgets them.

**No fix was built.** A new broker cannot refuse every contested lane that is not its own, since any broker must serve a client behind a load balancer.
Left to try: do so for its first half minute, for lanes that are older than it, and only to clients that are known to follow Metadata.

**Test.** `TestARestartedBrokerKnowsThatItsLanesHaveLeft`, expected to fail. It checks the routing alone.
