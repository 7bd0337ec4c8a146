# A KIP-848 partition could have two owners after a lost reply

**How it showed.** The property test of `state/roster` had a rule that kept its consumers from doing this: a member is given a partition, and beats before it has taken it.
The coordinator takes it back, and that reply is lost. The member takes the partition, and so does its next owner.

**Cause.** A partition that the member did not list as its own was freed at once.

**Fix.** It stays in `Revoking` until the member shows that it has heard. The member gets its new epoch together with the smaller assignment, and using that epoch is the proof.
A beat that says everything again may follow a lost reply, so it confirms a revocation by itself only if the member has listed those partitions as its own.

**Tests.** `TestPartitionThatAMemberMayYetTakeGoesToNobodyElse`; `TestNoPartitionEverHasTwoOwnersAndAllEndWithOne` has lost the rule.

**Cost.** One more heartbeat, of half a second, before such a partition moves. No format changes.

## A beat that was held back

A member's first join, or a beat from before it took its partitions, can arrive late over a connection that it has given up. Both say that it holds nothing, and its partitions went to the next owner at once.
Now a member that has been heard over one connection gets `NOT_COORDINATOR` over older ones, which are closed. `TestBeatThatWasHeldBackGivesAwayNoPartition` shows both.

A coordinator knows only its own connections. If the member has meanwhile spoken only to another, the old beat is still taken, and two members can read a partition until the first one's next beat.
That is the moved group of [groups.md](../../docs/use/groups.md), where only commits are fenced.
