# A dead member kept its partitions while coordinators kept changing

**How it showed.** The author of [an earlier fix](dead-member-keeps-its-partitions.md) showed it in a test. With a new coordinator every 30 s, a session of 45 s never ended.

**Cause.** Only the coordinator's memory had a member's silence.

**Fix.** Until a member has come to its new coordinator, its silence is stored in quarters of its session, and the next coordinator goes on from there.

**Tried, and undone.** At first any silence of half a session was stored. But the coordinator that is lost may be the reason for it, and `failover.txt` rightly expects whole sessions after one change.

**Test.** `TestAMemberThatIsGoneLosesItsSeatThoughCoordinatorsKeepChanging`.

**Cost.** A stored field, and up to four more writes of a member that is late after a change. A coordinator that lasts less than a quarter of a session adds nothing.
