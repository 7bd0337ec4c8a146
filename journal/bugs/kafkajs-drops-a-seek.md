# KafkaJS dropped a seek just after a reconnect

**How it showed.** A consumer lost its idle connection to the coordinator, and called `seek`. It never read the events again, and reported nothing.

**Cause.** KafkaJS takes the seek off its list, commits it, and does not put it back if that fails. The commit opened the new connection, without `ApiVersions`, and lowered an offset.
So it got [the challenge](g8-old-commit-same-coordinator.md).

**Fix.** The coordinator keeps over which connection each member entered its generation (`stream/group/home.go`). A commit in that generation over another connection is
younger than all on the first, so it needs no challenge. That holds once: a second and a third connection may arrive in either order. So a KafkaJS heartbeat over any but the first starts a rebalance.

At first a member that reconnected before its first heartbeat was never seen to reconnect again, and after its next reconnect its seeks were refused. Now a heartbeat is compared with the member's first in the generation.

**Tests.** `TestKafkaJSSeeksJustAfterItHasReconnected`, with the stock client, and those of `home_test.go`.

**Cost.** A group rebalances when a KafkaJS member without TLS or SASL reconnects, or its coordinator has read the group anew. KafkaJS is known by its version of `Heartbeat`, which a Sarama that is set to Kafka 2.3 and sends no `ApiVersions` shares.

That breaks promise 4 of [groups.md](../../docs/use/groups.md) for KafkaJS, which with `ea5e78b` carried on in its generation after its coordinator's restart. `TestKafkaJSCarriesOnInItsGenerationAtItsNextCoordinator` shows it.
A rebalance costs time, and a dropped seek is a wrong answer, so the fix stays.

## After a restart of the coordinator

A seek before the first heartbeat to the next coordinator was still dropped. We had argued that it is the same bytes as a commit that was held back from before the last one.
It is, but the coordinator can know more than the bytes. If all of a member's commits came over its first connection, a commit over any other is younger, wherever it arrives.
Only the old coordinator knew that. From format level 3 the group's head now says so (`Homebound`), and the first commit over another connection clears that in the same write.

**Tests.** `TestAMemberThatNeverReconnectedMayGoBackAtOnceAtItsNextCoordinator`, which plays KafkaJS's requests, and `TestAnInheritedHomeSparesNoBrittleMemberItsNewGeneration`.
By hand, with two brokers, the stock client dropped such a seek in both runs before the fix, and kept it in both after.

**Cost.** One field in a group's head. Like the first fix, it trusts that a client does not return to a connection after it has sent a commit over another.

At first this held for every client, which opened a hole in the fence. One that is wrongly sent to another broker may give up on a commit there, and go on over its first connection.
If that commit was held back until the group had moved, it undid the later ones (`TestAnInheritedHomeLetsNoOtherClientsHeldBackCommitUndoALaterOne`). So now it holds only for KafkaJS,
which keeps to one coordinator until it joins again. The others ask again, as before.

## Over a connection that is older than the move

The fence of a connection's age refused a seek over one that was open before the group came to that broker, or in the next 0.4 s, also with TLS.
An inherited home now lifts that fence too, for KafkaJS alone (`datesInherited`). The fence is for a commit that its client gave up on and followed with another.
That other one came over a connection that was not its home, and so cleared `Homebound`.

**Tests.** `TestSeekOverAConnectionThatIsOlderThanItsGroupsMoveIsTaken` and `TestKafkaJSsCommitThatAPausedBrokerReadsLateIsStillRefused`. Neither runs the stock client.

**Cost.** That fence now rests on KafkaJS's habit of keeping to one coordinator until it joins again. At first it did so for any member that commits with version 5 and has sent no other client's `ApiVersions`.
An independent tester showed that with a hand-written client, whose late commit of 5 undid its commit of 9. `d8df9b6` refused that commit.

The two commits are the same bytes at the same moments, and KafkaJS sends its own `ApiVersions` only to its seed broker. But the roster keeps how a member joined. So the fence is now lifted only for one
that has the client id `kafkajs` or offers `RoundRobinAssigner`, as no other client does by itself (`joinedAsKafkaJS`). `TestAnotherClientsHeldBackCommitInKafkaJSsVersionUndoesNoLaterOne` fails without that.

That leaves two cases, whose tests are expected to fail. A client that also joins as KafkaJS does can still undo its commit: `TestAHeldBackCommitThatLooksLikeKafkaJSsSeekUndoesNoLaterOne`.
And a KafkaJS with both its own client id and only its own assigners drops such a seek, as with `d8df9b6`: `TestSeekOverAnOlderConnectionIsTakenThoughKafkaJSHasItsOwnAssignerAndClientID`.

## What stays open

- A seek after two reconnects without a heartbeat both before and after the first. A restart counts as one, and for the whole group if any member had reconnected. Two later connections can
  arrive in either order, so this is the same as a commit that was held back, and taking it could undo the last one. KafkaJS sends a heartbeat about every 3 s while it fetches, and that starts
  a new generation. `TestSeekThatIsAMembersFirstWordToItsNextCoordinatorIsTaken` shows it.
- A seek over a connection that is older than the group's move, if a member had left home by then or the format level is below 3. Nothing tells it from a commit that a paused broker reads late.
  `TestSeekOverAnOlderConnectionIsTakenThoughAnotherMemberHadReconnected` and `TestAtLevelTwoSeekOverAConnectionThatIsOlderThanItsGroupsMoveIsTaken` show it.

Keeping the refused commit, and applying it once the member has joined again over that connection, would break the rule that a refused request has no effect. It was not built.
