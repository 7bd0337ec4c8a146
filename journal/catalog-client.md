# The catalog's client sends everything to one member

**Status:** stands.

## The problem

Writes must resume within 3 s of losing the leader, and a paused follower should cost nothing. etcd's Go client spreads calls over all
connected members. A paused member stays connected until a keepalive fails, and gRPC allows none shorter than 10 s, so it takes a third of the calls with it.
We know this from the client's source and did not run it.

## The choice

Tarn speaks etcd's gRPC API itself, with a connection to each member. A router asks all members for their status and picks the leader of the latest
term. It asks again at once when a call is slow or fails. It waits for a majority's answers, because a deposed leader can be the first to answer and may not know yet.

`BenchmarkLosingTheLeader`: three members on one machine, 1,000 transactions a second of five lanes each, an election timeout of 750 ms.
Time from the signal to the next acknowledged write:

| The leader is | Six times, in seconds |
|---|---|
| Killed | 0.94, 0.95, 1.12, 1.37, 2.00, 2.09 |
| Paused | 1.03, 1.15, 1.15, 1.24, 1.28, 1.56 |

## Is the leader cheaper?

We guessed so, since a follower must forward each write. It is hardly so. One 40 s run each, 2,000 × 5, on a busy machine and with no network delay:

| All calls and watches go to | p50 ms | Cores, leader | Cores, all three |
|---|---|---|---|
| The leader | 12.0 | 2.96 | 5.37 |
| One follower | 13.8 | 1.42 | 5.24 |

We kept the leader for other reasons: it saves a round trip between members, a follower's failure touches no call, and a follower that is catching up
cannot delay a watch. The price is that serving clients, about 1.5 cores at this load, falls on the busiest member. If the leader runs out of CPU, move the watches to followers first.

## A trap

etcd answers a transaction that has conditions but no operations from the local member's state, which may be stale: having no reads, it counts as
having only serializable ones. The client adds a read to such a transaction.
