# When a broker leaves the routing

**Status:** stands.

Routing is a hint, so a mistake here costs time and never an answer. Two things were too slow.

## A killed broker

**The problem.** Its partitions must take writes within 3 s, and with 200 brokers at the peak the longest wait was 3.4 s. A broker left when its
lease ended. That is up to 2 s, and etcd looks for ended leases twice a second. Then come a client's back-off and Metadata (0.1 to 0.35 s), a flush
and a PUT (0.3 to 0.9 s). The parts are worked out from the constants; only their sum was measured.

| Option | Why not |
|---|---|
| A lease of 1 s | etcd's least is 1.5 election timeouts, rounded up: 2 s for ours and for a stock one. Renewals are also most of what an idle broker does, and a stall of a second would move lanes |
| The catalog ends a lease when its connection closes | Not with an etcd that somebody else runs. And brokers change members while they live |
| Brokers send each other heartbeats | More idle work, to learn of silence sooner. Clients wait for their own timeout then, whatever Metadata says |
| **Two other brokers hold a connection to it, and send nothing** | Chosen (`stream/route/lookout.go`). Only this was built |

A lookout whose connection breaks dials again, and deletes the broker's key if it is refused. It must have been connected just before, since an
advertised address may never have been open to brokers. Then it tries no more until it has been connected again, so a wrong lookout cannot keep a broker out.

| A machine of five brokers is killed | Longest wait for an acknowledgement |
|---|---|
| 200 brokers, by the lease (before `08fa8d5`) | 3.4 s |
| 20 brokers, with lookouts (`5e19f20`) | 1.5 s |
| 200 brokers, with lookouts (`f7a9bad`) | 1.8 s |

A later run on hosts that took back half of some clients' CPU waited 5.3 s just after the kill, but it had waited 7.2 s before any fault.

**A mistake.** A lookout stops watching when it hears that its ward is gone, and that cancelled its own deletion's wait for a reply. When the news came first, the broker
was out but nobody logged why. `TestAKilledBrokerIsTakenOutBeforeItsLeaseEnds` failed once for that, and 13 times in 90 on a crowded machine, with the
cancelled wait in a debugging log. The test is unchanged, and the deletion now outlives the watch.

**What it does not help.** We expected the same after a loss of power, when the machine is back at once and resets what it is sent. The lookouts' TCP
keep-alives did find those brokers, but producers waited 11 s. Most likely each had its five requests in flight, and so sent nothing that could be reset. That wait is the
client's request timeout, as for a machine that is cut off.

## A broker that has lost the store

**The problem.** It kept its lease, so its partitions were refused for as long as the fault lasted. Compactors simply leave when the store is silent.
For brokers that is wrong when the store is down for everybody: the busy ones would leave first, all clients would be herded onto the idle ones, and
those would leave in turn.

| Option | Why not |
|---|---|
| Each broker publishes its health, and the routing ignores it when all are ill | They find out at different times, and an idle one never does. So everything still moves, twice |
| Take other brokers' commits as proof that the store works | There are none if the ill broker has all the traffic |
| **Ask: write a key, which any broker that the store answers deletes** | Chosen (`stream/route/doubt.go`). Only this was built |

The broker leaves only if it fails once more *after* the deletion. Without that, the end of every outage would be a race between its own first success and
another's. It leaves about 7 s after the store falls silent, which is before it refuses the first batch at 8 s, so the Metadata that follows is already right.

## A node that can read but not write

**The problem.** The probe was a GET, and any answer counted. So a broker whose PUTs were refused or hung kept its lanes for ever, and so did a compactor its bands.
A refusal also comes at once, and we looked only for calls that were still waiting.

| Option | Why not |
|---|---|
| Leave after some failed PUTs, and come back after a while | Every return refuses batches again. And an idle broker cannot say whether writes fail for all |
| Probe with a new name each time | Something would have to sweep them |
| **Watch reads and writes apart, and probe writes with the same 16 KiB under one name** | Chosen (`storage/objstore/watched.go`). Only this was built |

A doubt is now settled only by a broker that can both read and write, so nobody leaves when writes fail for all. Compactors do all leave then. That loses nothing, since even the sweep
writes before it deletes.

**A wrong guess.** One probe seemed enough for the last try. At the end of an outage in which PUTs hung, a broker sent it just before its own path had healed, and left the routing for a second
(`TestNobodyMovesWhenWritesFailForAll`). It now starts another every 0.7 s.

A policy that let a broker write `cluster/` but not `log/` passed that probe, so [segments are now watched apart](bugs/k4-segments-denied.md).
