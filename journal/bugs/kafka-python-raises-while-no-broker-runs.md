# kafka-python's consumer raises while no broker runs, and failed the test of upgrades

**Found by** CI: `TestClientsCarryOnThroughAnUpgrade` failed with the race detector. Its log was not kept. On busy cores the test then failed in 5 runs of 12, each time in the same way.

**How it showed.** kafka-python's consumer ended with `KafkaConnectionError: 111 ECONNREFUSED`. No event was lost.

**Cause.** In kafka-python 3.0.12, `ensure_coordinator_ready_async` answers a refused FindCoordinator by waiting for new metadata, and does not catch that wait's own failure. So two refused connections in a row raise from the consumer's loop. In an upgrade all old brokers exit at once. Until their supervisor has started the new program, no process holds their ports. That takes 0.2 s on a quiet machine, and over a second with the race detector on a busy one.

**What could not mend it.** The new broker already takes its port before it makes any call, and keeps clients waiting there for the rest of the pause. The old one is a released program. Nothing of Tarn runs in between.

**Fix.** The test asked of a client what no server can give it. The manual now says to catch that error and read on, and the test's program does so with the same consumer: only in this test, and only for a refused connection. Every check of events, offsets and commits is as it was.

**Cost.** None in the product.
