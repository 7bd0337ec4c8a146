# G5, S2, P11: replies were built before their memory was claimed

**How it showed.** 400 connections each sent a DescribeConfigs of 30 kB and read nothing. The broker reached 3,840 MiB of its 2,560.

**Cause.** A reply was encoded first, and waited for the budget while it held its bytes.

**Fix.** Since 2c366c1 a request claims by the things that it lists before it is decoded, and unread replies count against their connection. That left replies whose size
comes from a group: OffsetFetch, DescribeGroups and ConsumerGroupDescribe claimed 1 to 8 MiB for what can be 64. They are now measured, and claimed before they are encoded.
An OffsetFetch for all offsets claims as much to work with as any other listing.

**Tests.** `TestABrokerKeepsToItsMemory` (`unread-replies`), `TestReplyThatTellsOfAGroupWaitsForItsMemory`.

**Cost.** One pass over each such reply.

## JoinGroup and SyncGroup

A leader that joins again is told every member's metadata again. With 50 members of 1 MB, 400 such joins of a few bytes, on connections that read nothing, took the broker past 3,840 MiB.
These replies, and those to SyncGroup, are now claimed like the others. `TestRepliesToJoinAndSyncWaitForTheirMemory` shows it.
