# A running consumer read a deleted topic after its namesake was made

**How it showed.** The author of the bookmarks in `fetch_names.go` listed it, and a test with a broker that has no watch showed it.

**Cause.** A consumer that carried on was served from the broker's copy of the topics, which can be five seconds old.

| Option | Outcome |
|---|---|
| Read the catalog for each fetch | Not built: hundreds of reads a second from each busy broker |
| **A name rests for a second** | Chosen |

**Fix.** A topic is made no sooner than a second after its node has seen the last one of that name go. A broker returns events only if it has read the topics within a second before the fetch arrived, or since.

**Test.** `TestARunningConsumerNeverGetsADeletedNamesakesEvents`.

**Cost.** Making a topic again takes up to a second. A broker that serves events makes one more small read a second, for which the fetches of that moment wait. Without the catalog it serves no events: such a fetch waits 4 s, and gets an error that clients retry.

It trusts that no machine's clock stands still. A node that never saw the old topic does not wait, which takes a late watch on both nodes and a topic that lived for seconds.
