# While topics were being deleted, a dead member never lost its partitions

**Who found it.** Independent testing of clients and connectors.

**How it showed.** One consumer was killed, the other committed each event, and an unrelated topic was deleted every ten seconds. Nobody took over in 150 s, though the session was 45 s.

**Cause.** [Each deletion failed a write](deleting-a-topic-fails-other-groups.md). After any failed write the coordinator read the group anew, and started every session afresh.

**Fix.** Deletions fail no write now. Other failures still can, so a coordinator also keeps how long each member had been silent, and goes on from there when it reads the group again.
The time in between does not count, since nobody was listening. Nor does anything count if another broker has had the group meanwhile, since that one may have heard from the member.

**Cost.** A group that a failure has dropped keeps a goroutine and a number for each member, for up to a minute.

**What is left.** Silence is not stored, so each change of coordinator still starts the sessions afresh.

**Tests.** `TestADeadMemberLosesItsSeatThoughWritesKeepFailing`, in `internal/stream/group`, fails without the fix. `TestAMemberIsNotBlamedForTimeInWhichThisBrokerDidNotListen` guards the other side.
