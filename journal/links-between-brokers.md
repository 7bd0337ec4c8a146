# Links between writers and sequencers

**Status:** stands.

## The problem

Every flush of most writers now waits for another broker. The calls must be ordered and small, since they cross zones. And a writer must tell a sequencer that has hung from one that is merely busy:
fixed timeouts on starved brokers had [brought the fleet down](fleet-on-one-machine.md).

## The choices

| Question | Chosen | Not chosen, and only argued |
|---|---|---|
| Which port | Kafka's. Every broker advertises it, and it knows a node's certificate | The HTTP port was the first plan. It listens on loopback by default, so a cluster that works today would have had no links. A port of its own needs flags and firewall rules |
| Encoding | By hand, with each message's fields listed once for both directions. A test fills every field by reflection | gRPC's streams, with a second definition of each message |
| Pings | One travels with a request, and its answer with the reply. One goes alone only when a writer has heard nothing for 200 ms | At a fixed period, which costs an idle cluster packets |
| A writer's own stalls | The wait is counted in ticks of a timer, which stands still with the process | Measuring the stalls apart |
| Patience | Three times a long round trip, as TCP reckons one, over all of the broker's links: from 0.3 to 4 s | For each link, where a sick sequencer would teach its writers to bear it |

`BenchmarkOffer`, with one event in a batch: 12.2 bytes an event, and 106 ns to encode and decode it. In virtual time a sequencer that hangs is silent within 0.7 s, and one whose round trips grow to 1.5 s in three steps never is.

## A wrong guess

An error's code was first that of the first known error which it wraps. "Used" wraps "out of order", so a retry that needs a search would have arrived as a refusal. The test of every field found that.
