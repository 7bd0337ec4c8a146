# A member asks for the leadership when it would commit four times as fast

**Status:** stands.

**Problem.** Raft replaces only a silent leader. One that answers heartbeats, but whose disk takes 400 ms to sync, adds that to every acknowledgement.

| Option | For and against |
|---|---|
| A shorter election timeout | Argued. Heartbeats need no sync, and every stall of a healthy leader would become an election |
| The leader steps down when its commits are slow | Argued. It cannot tell its own slowness from everybody's, and a starved process is the worst placed to notice |
| `state/checkup`, as for brokers | Argued. Its evidence and verdicts go through the catalog, which is the part that is slow |
| **Members time each other, and the successor asks** (0adccea) | All measure the same things whatever their role, so each can work out what any member would add to a commit. It costs five small requests a second between each two |

A leader that took over stays for 10 s, and twice as long after each further move, because overload follows the leadership.

**What it broke.** Raft drops proposals during a hand-over, and callers were told that their outcome was unknown. Such a proposal can never apply, so the client now sends it again.

## Drills

`tarn chaos --drill NAME --drill-on catalog --duration 50s`, 75,000 events/s, the leader being ill for 25 s. One run each, on a machine with much else to do.

| Fault | The leadership | New events on time after | Worst table lag |
|---|---|---|---|
| `slow-disk`: 400 ms a sync | Moved | 3.5 s | 10.4 s |
| `slow-network`: 200 ms | Moved | 2.5 s | 9.9 s |
| `capped`: 2 MiB/s | Moved | 3.5 s | 8.5 s |
| `lossy`: a tenth of the packets | Moved | 4.5 s | 9.9 s |
| `stutter`: stopped for 400 ms of each second | Moved | None were late | 9.8 s |
| `slow-cpu`: stopped for 80 ms of each 100 | Stayed: it added under 100 ms | None were late | 8.7 s |

Not covered: a path that is slow only between the leader and its clients, and an etcd that Tarn does not run.
