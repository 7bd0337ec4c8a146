# Open: a broker that goes silent can cost a franz-go producer more than one timeout

**How it shows.** Sixteen stock producers write one partition, and its broker is paused. Fourteen carried on after 21 s, which is their request timeout, and two after 50 s. Nothing is lost.

**Cause.** The other brokers drop it within seconds and [warn their own clients](silent-brokers.md), but these have a connection to no other. After its timeout the client asks any
broker that it knows for metadata. That it then asks the silent one is the likely cause of the second wait, and was not traced.

**Why it is open.** No broker that works hears from such a client, so none can tell it anything. Shorter timeouts in the client are the remedy.

**Test.** `TestASilentBrokerCostsAProducerOneTimeoutAtMost`, expected to fail in most runs.
