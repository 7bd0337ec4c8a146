# A catalog that was put back in under two seconds passed

**Found by** reasoning, when doubts were designed, and shown by independent testing of the operator's tools, four times in four.

**How it showed.** Stock etcd was put back in 0.4 to 1 s, while one broker died and the other was paused. The survivor gave an acknowledged offset to another event, and no node stopped.

**Cause.** An outside etcd has no incarnation, so a node went by silence alone, and we had assumed that a put-back takes longer than 2 s.

| Option | Verdict |
|---|---|
| A shorter silence | Any limit can be beaten, and each stall would end the era |
| A new Raft term is a lapse | Every election would stop 240 nodes, and a restored snapshot can have the same term |
| Any closed connection is a lapse | So would each step of a rolling restart |
| **A lapse when no connection has lasted** | Every member must stop for a put-back, and nothing ordinary closes all connections |

**Fix.** Before a new connection carries a call, the client asks the members to which it is still connected for their status. If none answers within a second, that is a *break*, which counts as an absence and a lapse.
They are cleared as before: any node without one vouches, or else one rolls forward for all. It holds for the bundled catalog too, whose machines may be put back with their memory.

Counting is not enough. A commit may have passed its checks before the break, and an opener that lands in the old catalog looks like a cut of the acknowledged claim.
So each commit compares the count once more, after gRPC has chosen its connection.

**What would not have worked.** Going by gRPC's own state of the other connections: in a paused process they all seem open. Cancelling the commit's context at a break: that takes effect a moment later.

**Cost.** Two status calls for each new connection. A node that loses all its connections waits up to 200 ms for another's word. A restart of a lone etcd now always ends the era, which takes a second more.
A gRPC proxy keeps its clients' connections through a restart, so behind one only silence tells, as before.

**Tests.** `TestOnlyARestartOfAllMembersIsABreak`, `TestABreakOfAllNodesIsRolledForwardByOneAndThatOfSomeByNone` with 240 nodes, `TestACommitThatWasUnderWayDoesNotOutliveABreak`.
