# Open: a KIP-848 group takes minutes to settle while faults go on

**How it showed.** A tester once saw a group take over 100 s to settle while brokers were killed, paused and cut off. That run was not traced, so what follows is the one cause that we could find.

**Reproduction.** In the simulation, six groups of five stock franz-go members, half of the groups static, came and went through a minute of faults. Over 550 seeds no partition had two owners, and every group settled,
most within 20 s of the last fault and the slowest traced one after 67 s. In that one, a member that began to close in the faults' first second kept its seat for 122 s.

**Cause.** A member that cannot reach its coordinator as it closes keeps its seat until its session of 45 s ends. Its successor with the same instance id gets `UNRELEASED_INSTANCE_ID` meanwhile.
When a member was last heard is not stored, so each coordinator that reads the group gives all members a whole session (`Roster.Resume`). It reads the group after a move, and after a failed call to the catalog.
Kafka's coordinator also starts all sessions anew when it loads a group. That is from our knowledge of its source, and Kafka was not run.

**Why it stays.** It costs time and no right answer, and ends one session after the last fault. A shorter session at the next coordinator would put out live members that are still waiting for the last one,
against promise 4 of [groups.md](../../docs/use/groups.md). Storing for how long a member has been silent would help, and was not built.

**Test.** `TestAMemberThatIsGoneLosesItsSeatThoughCoordinatorsKeepChanging`, in `internal/stream/group`, is expected to fail. It also checks that the seat is free one session after the last change.
