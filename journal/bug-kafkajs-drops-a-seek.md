# KafkaJS dropped a seek just after a reconnect

**How it showed.** A consumer lost its idle connection to the coordinator, and called `seek`. It never read the events again, and reported nothing.

**Cause.** KafkaJS takes the seek off its list, commits it, and does not put it back if that fails. The commit opened the new connection, without `ApiVersions`, and lowered an offset.
So it got [the challenge](bug-g8-old-commit-same-coordinator.md).

**Fix.** The coordinator keeps over which connection each member entered its generation (`stream/group/home.go`). A commit in that generation over another connection is
younger than all on the first, so it needs no challenge. That holds once: a second and a third connection may arrive in either order. So a KafkaJS heartbeat over any but the first starts a rebalance.

At first a member that reconnected before its first heartbeat was never seen to reconnect again, and after its next reconnect its seeks were refused. Now a heartbeat is compared with the member's first in the generation.

**Tests.** `TestKafkaJSSeeksJustAfterItHasReconnected`, with the stock client, and those of `home_test.go`.

**Cost.** A group rebalances when a KafkaJS member without TLS or SASL reconnects, or its coordinator has read the group anew. KafkaJS is known by its version of `Heartbeat`, which a Sarama that is set to Kafka 2.3 and sends no `ApiVersions` shares.

That breaks promise 4 of [groups.md](../docs/groups.md) for KafkaJS, which with `ea5e78b` carried on in its generation after its coordinator's restart. `TestKafkaJSCarriesOnInItsGenerationAtItsNextCoordinator` shows it.
A rebalance costs time, and a dropped seek is a wrong answer, so the fix stays.

**What stays open.** A seek before the first heartbeat to a restarted coordinator, or after two reconnects without a heartbeat both before and after the first. It is the same bytes as a commit that was held back
from before the last one, and taking it would undo that. KafkaJS sends a heartbeat about every 3 s while it fetches. `TestSeekThatIsAMembersFirstWordToItsNextCoordinatorIsTaken` shows it.
Keeping the refused commit, and applying it once the member has joined again over that connection, would break the rule that a refused request has no effect. It was not built.
