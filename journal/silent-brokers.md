# Brokers that die, and brokers that go silent

**Status:** stands.

**The problem.** When a machine was cut off, events waited 50 s, which is more than one client timeout, and acknowledgements fell to a fifth though a quarter of the brokers were gone.
The routing had dropped it within three seconds. The clients did not know. Results are in [slow-nodes.md](runs-other.md#slow-nodes).

## A cut-off

| Option | Cost to the silent broker's partitions | Cost to the others |
|---|---|---|
| Wait for the client's timeout | 20 s (franz-go), 30 s (Java), 60 s (librdkafka), by their defaults | None, until the client's buffer is full |
| Warn all clients whenever a writer leaves | Seconds | franz-go asks for metadata once in five seconds, and has just asked if the broker closed its connections. The refused partition would wait that long |
| **Warn them if the writer that left does not answer a ping** (`79d174b`) | Seconds for librdkafka, and sometimes for franz-go. One timeout for Java's producer | One retry of one batch on each connection |

A warning is one `NOT_LEADER_OR_FOLLOWER`. A librdkafka producer without idempotence is not refused, since later batches would overtake that one: its connection is drained.
Java's producer learns the new leaders too, but keeps its requests on the old connection until they time out. It then has no reason to meet a second timeout.

We expected every client to talk to several brokers. But the planner packs a topic onto few writers, and a client of just one cannot be warned. And franz-go once waited 45 s, until the cut ended.
It asks any broker that it knows for metadata, silent ones too, which may be why. Neither is solved.

## A kill

Lookouts take a killed broker out within some tens of milliseconds. We thought that enough, because `tarn load` asks again after 250 ms. But stock franz-go asks at once,
got the old routing, and kept it: its longest wait was **5.4 s**.

| Option | |
|---|---|
| Delay every Metadata reply to franz-go by 100 ms | Slows every start and every admin call |
| Every broker keeps a connection to every writer | 4,800 of them at 200 brokers, and still a race with the client |
| **Knock at the leaders before naming them** (`79d174b`) | One round trip. After a refusal the reply waits for the lookouts, 0.5 s at most |

## The load's own share

`tarn load` added to the collapse in four ways (`cae0257`):

- It asked any broker for metadata, with the full timeout. One time in four that was a silent one: the second timeout.
- It kept requests on brokers that Metadata no longer listed, which franz-go and librdkafka do not.
- A producer held 10,000 events, where franz-go holds 50,000. At 2,500 a second with a quarter stuck, all its partitions stopped after 16 s.
- It measured table lag through the first broker alone, and counted the time that it could not load a table as lag. That broker was on the sick machine.
