# A catalog leader that commits nothing falls silent

**Status:** stands.

**The bug that led to it.** A catalog leader that lost large packets kept the lead.

**Found by** independent testing of the core. Packets of over 1,500 bytes were dropped between the leader and the other members, and nothing was written for the 90 s that this lasted.

**Cause.** Heartbeats and [probes](slow-catalog-leader.md) are small, so neither Raft nor the other members saw anything wrong.

| Option | Verdict |
|---|---|
| Pad the probes | Argued. They would find it, but Raft hands over only to a member that has all of the leader's entries. And it covers one cause |
| The followers stop listening | Argued. A majority would have to do so at once, and none knows that entries wait |
| **A leader that commits nothing falls silent** (`abdicate.go`) | Chosen |

**Fix.** If one entry has waited for 2 s, and the other members are a majority that answer each other, the leader sends nothing for 3 s. They elect another. Raft is safe under any loss of messages.

**Cost.** A look at two counters five times a second. If the others cannot elect anybody after all, reads stop for those 3 s too.

**Test.** `TestALeaderThatLosesLargePacketsGivesUpTheLead`, which got no commit in 90 s without the fix.
