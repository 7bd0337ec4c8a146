# Open: a broker that goes silent can cost a franz-go producer more than one timeout

**How it shows.** Sixteen stock producers write one partition, and its broker is paused. Fourteen carried on after 21 s, which is their request timeout, and two after 50 s. Nothing is lost.

**Cause.** The other brokers drop it within seconds and [warn their own clients](../silent-brokers.md), but these have a connection to no other. After its timeout the client asks any
broker that it knows for metadata, in a shuffled order. In a run with franz-go's debug log, six of sixteen took 50 s. The one that was traced had picked the silent broker:

| Second | What it waited for |
|---|---|
| 0 to 20 | Its Produce |
| 20 to 30 | ApiVersions, on a new connection to the silent broker for the retry |
| 30 to 40 | The same for Metadata, which was queued behind that. Another broker then answered at once |
| 40 to 50 | The same for a second retry, which had begun just before |

**Why it is open.** From the pause until second 40 no broker that works hears from the client, and a client reads only answers to its own requests. So all that Tarn controls is the list of brokers that it gave before.

| Option | Why not |
|---|---|
| Leave the client's leader out of the list | It cannot then produce there |
| List the other brokers under many ids, so that the leader is seldom picked | Makes it rarer, not impossible, and makes any other silent broker likelier to be picked. Admin tools would see brokers that do not exist |
| Close a paused broker's sockets from another process | Does nothing for a machine that is cut off, which is the usual case |

None was built. Shorter timeouts in the client are the remedy.

**Test.** `TestASilentBrokerCostsAProducerOneTimeoutAtMost`, expected to fail in most runs.
