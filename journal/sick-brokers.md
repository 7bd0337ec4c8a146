# Finding a broker that is much slower than its peers

**Status:** replaced by [vitals](vitals.md).

**The problem.** With one machine of four 200 ms slower, the whole cluster's p99 was 3 to 10 s for as long as it lasted. Routing followed traffic alone.
Results are in [slow-nodes.md](runs-other.md#slow-nodes).

## What to compare

| Option | For | Against |
|---|---|---|
| A fixed limit on a broker's own latency | No messages | A slow store drives out everybody |
| Every broker reports its ordinary work, always | Simple | Spares have no work to time, so a sick one is found only after it is given lanes. And 200 idle brokers would write to the catalog for ever |
| **Doubts, then the same probes on all** | Nothing is sent while all is well, and idle brokers can be compared | About a second slower, for the doubt's way through the catalog and the first probes |

Only the last was built. A reading is set against what the same observer sees of others, and most observers must agree. That one rule covers a slow store,
a distant client, a broker that accuses others and one that is slow in one direction. Three judges store verdicts by compare-and-swap, since any one may be the slow node.

An avoided broker is left out of Metadata altogether, in place of only losing its lanes. franz-go and librdkafka close their connections to a broker that is not listed, and no client asks it anything more.

## What we got wrong

| Guess | What happened | Now |
|---|---|---|
| Slower than its peers means sick | On a starved machine the two writers were slower than the idle spares. They lost their lanes, and so did their successors: 7 of 16 brokers in 25 s, and a p99 of 22 to 33 s where `0abc5be` had 1.9 s | No writer is avoided while over two thirds of them are slow (`1e2ffdc`). So if a cluster's only two writers fall sick together, nothing moves |
| The examination can end with the verdict | Among 200 simulated brokers, 5 to 7 of the 50 sick ones had no verdict after four seconds. They were idle, and the planner's first choice for the lanes, since their machine had just lost its writer | A doubt outlasts its verdict, and an avoided broker's neighbours are the last choice (`95fa8c3`) |
| A judge may drop what it saw while it stores verdicts | The last two of the 50 took 1.5 s longer | It keeps the evidence |
| Closing a connection makes a client ask for metadata | franz-go connects again without asking, and stayed on a drained broker | An avoided broker refuses one batch, and again every six seconds |
| A reset is the fastest way to free a client | It is sent once. On a capped network a Java producer stayed stuck for the rest of the run, most likely because it was lost | A FIN, which is resent, unless 64 KiB wait before it (`2b1f1cc`) |
| Moving the work is the hard part | On separate machines the verdict took 2 to 4 s, and catching up 20 s more. With writers of 30,000 events/s in place of 75,000, side by side, events were late for 6 s in place of 23 | **Not solved.** The default is unchanged |
| A successor that is slow is sick too | Its backlog filled its link or delayed its commits, it was avoided, and the backlog grew. With a slow way to the store, 54% of events were late, against 24% at `0abc5be` | The way to clients is not judged during a surge (`2749cfb`), and a successor has 20 s. With those and unpaced catching up (`bf1811f`) it was 3%, in one run |
| Probes are cheap | They kept a store full that was slow for everybody | They are fewer when they are slow (`37465a7`) |

## What it cannot see

- A delay behind a proxy that ends TCP. The kernel measures the way to the proxy. So `tarn chaos`'s `slow-to-clients` is suffered, and not noticed.
- A broker that slows down so gradually that it is never much slower than it was 20 s before, or that starts slow in a way that its defaults allow. It is judged at the next examination, whoever causes that.
- Too little CPU that leaves wake-ups punctual, until it makes the broker's calls or its answers to pings slow.
