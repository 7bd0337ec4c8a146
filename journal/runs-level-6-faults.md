# Level 6 under faults, from outside

**Status:** a record of runs.

The redesigns of level 6 were tried on real processes by somebody who wrote none of them. Clients recorded all that they sent and got, and the record was held against the promises.
Up to four clusters shared three cores of a busy machine, on the `standard` store. So the times are high, and good only for comparison. Each row is one run, unless it says otherwise.

**No loss, reordering or wrong read was found.** A restore's account was untrue, and a restart of the catalog took three times as long as at level 5.

| Scene | Outcome |
|---|---|
| `larkfield` in three zones, 3,000 events a second for a minute | 180,000 events, p99 460 ms, table lag at most 7.2 s, no violation |
| The same for two minutes on six brokers, with ten kills, pauses and drains of nodes, zones and the whole catalog | 360,000 events, no violation. Lateness was not judged: the p99 was 38 s, before the fixes below |
| All catalog members killed, eight times, with a broker paused; twice they were killed again at once. Four runs | Nothing broke. No node exited. In the first run, which was the one examined, goroutines and sockets fell back to their first level, and heaps went from 11–13 MiB to 18–22, against 14–25 at level 5 |
| A restore beside a frozen broker, which wakes afterwards. Again with a restart of the catalog before the freeze, and one during it | Nothing broke. The woken broker took a write after 3 to 4 s |
| The catalog put back by a moment, four times under load, with the first two fixes below | Nothing broke. It was rolled forward once, and refused and restored three times |
| Six groups with `commit.durability=catalog`, half of them rewinding. All nodes die with the catalog's disks | None skipped. They lost at most 0.09 s of commits, also in a storm, and 1.03 s by the client's clock if the store had hung for 3 s. With the disks kept they lost none |
| Pipelined producers without idempotence that follow Metadata, through 25 kills, pauses and cuts. In no zone, and in two | 23,000 pairs of neighbours, all in order |
| The store hangs for 70 s. Then it is dead for 70 s, and the catalog restarts meanwhile | Nothing broke. Writes resumed 2 to 3 s after the first, and 16 s after the second, before the fixes |

## The account denied a loss

After a restore that had lost quick commits, the account said that no confirmed commit was lost but KafkaJS's seeks. From level 6 on it names the quick commits instead.

## A restart of the catalog was slow

Seconds from the members' start to the first acknowledged write, on three brokers of which one is paused:

| Build | Restarts | Seconds |
|---|---|---|
| Level 5 | 16 | 2.6 to 7.5, mostly 3 to 4 or about 6 |
| [One run](one-run.md), as first built | 8 | 12.5 to 17.0 |
| With the first two fixes | 16 | 8.0 to 16.0 |
| With all three | 8 | 7.7 to 10.5 |

Samples of the nodes' stacks showed three causes. The first two were not measured apart.

- **Ending nodes took turns.** One node checks the bucket for all, and then stamps. But a node whose run ends with its check never stamps, so one node got through every two seconds. Each now checks for itself.
  That costs every node one more listing, beside those of its start. Letting the checker stamp was not built: it would have to write to a run that it must never adopt.
- **A joining node took its own knock for an absence.** Nobody answers a knock after a restart, and its reads did not count as word from the catalog. So it queued for another check, behind the ending nodes.
- **"Not found" earned no hedge.** A roll-forward [asks for hundreds of names](chains.md) that do not exist. It used up the budget, and then waited up to four seconds for its last two GETs.

We first blamed the lack of CPU. Level 5 on the same cores at the same time disproved that.

## What is left

- A restart still took about twice as long as at level 5. In one sample a second went on closing clients' connections, one on the checks of a start, two on the knock, and one on the first mark.
  A node that rejoins has since [dropped the last two](one-run.md#on-real-processes).
- If the catalog restarts while the store is away, brokers answer nothing, as documented. But `/readyz` stayed 200 for those 35 s, until the lease ran out. That is [fixed](bugs/nodes-wait-without-saying-why.md).
