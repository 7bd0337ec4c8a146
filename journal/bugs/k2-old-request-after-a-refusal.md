# K2, R3: an old request passes for a retry

**How it showed.** After a group had moved and 101 was acknowledged, a connection that had been held back delivered old commits one by one. The first was refused, and
the second taken for its retry. An old `DeleteGroups` erased the offset.

**Cause.** Whatever followed a refusal counted as sent because of it.

**Fix.** Only the same request again counts as a retry, and `DeleteGroups` is challenged too ([group-fencing.md](../group-fencing.md)). The fourth different commit in a row
was still taken, for Sarama's sake. Now it is taken only if it lowers no offset, so no number of different old commits makes an offset step back.

**Tests.** `TestCommitsThatArriveOneByOneCannotOverwriteNewerOffsets`, `TestDeletionThatAProxyHeldBackCannotRemoveNewerOffsets`, `TestNoNumberOfOldCommitsLowersAnOffset`.

**Cost.** A client without TLS, SASL or `ApiVersions` that has gone back, and never sends the same commit twice, is refused until it does or has caught up.

## What the fix broke

KafkaJS sends no `ApiVersions` to a coordinator, and commits a `seek` at once. If that is refused it drops the seek, so on a group that had moved `admin.setOffsets` reported success and left the offset as it was.
Just after the move it was refused for its connection's age instead, and hung.
Two things now spare it the refusal. A commit that names a generation which began at this coordinator was sent after the move, whatever its connection.
And a `SyncGroup` that repeats the reply to a `JoinGroup` on the same connection shows that its client is there, as well as `ApiVersions` does.
The tests are `TestKafkaJSSetsTheOffsetsOfAGroupThatHasMoved`, `TestCommitInAGenerationThatBeganHereIsYoungerThanTheMove` and `TestMemberThatHasJoinedOverItsConnectionMayGoBackAtOnce`.

## The same request twice

A client that sent one commit twice without waiting still looked like one that asks again, and 5 replaced 101. We had argued that no rule can tell them apart, and that
refusing both means that nobody can rewind. The first half holds. The second does not: it stops only clients on a *plain* connection, without TLS, SASL, `ApiVersions` or a join.
Each of the other cases was weighed again too.

| Case | Fix | Cost |
|---|---|---|
| A member's lower commit, twice | Asking again no longer lowers an offset. The group is given a new generation, which no old request can name | That commit fails, and the group rebalances |
| The same from outside the group | Refused with `POLICY_VIOLATION`. A new generation is no help, since such a commit names none | A plain client cannot lower or delete an offset from outside, once the group has moved or another connection has changed that offset |
| One commit that is higher than the later one | Every plain commit that follows its client's commit over another connection is challenged. The later one need not look like a rewind: the higher one never arrived | One round trip after a reconnect |
| A change from outside, after a member's commit | It needs a connection that was accepted after that commit | A Java or franz-go admin client reconnects once, unseen |

**Tests.** `TestSameOldCommitTwiceCannotOverwriteNewerOffsets`, `TestMemberThatOnlyAsksAgainGoesBackInANewGeneration`, `TestSingleRequestThatWasHeldBackUndoesNoLaterCommit`,
`TestOnlyAnAdminClientThatAsksAgainMustReconnectAfterTheMembersCommits`. No format changes.

## What that broke

Sarama with `ApiVersionsRequest` off could no longer go back from outside after a restart of its coordinator, and by default it does not report that. The same holds for any plain consumer that assigns itself partitions and seeks back.

A connection may now lower an offset that it has itself raised. If the connection is old, the raise has undone the later commit already.
That is not so for a member's commit after the raise, which this at first let it undo. So no member may have committed since the connection opened (`TestPlainOutsiderMayNotLowerWhatAMemberHasCommittedSinceItsRaise`).
`TestPlainOutsiderMayLowerOnlyWhatItsConnectionHasRaised` shows the rest. A plain tool that connects only to rewind is still refused (`TestPlainOutsiderMayLowerAnotherConnectionsOffset`).
We keep that, since it is an error that a setting ends, where the old bug lost a confirmed commit.

Java, librdkafka, kafka-python, Sarama, kafka-go, KafkaJS and franz-go were run on their defaults through resets, with a restart of the coordinator and with cut connections, and the first five through commits without membership too.
None was refused anything that `ea5e78b` took.

## What stays open, and why

`TestNoRequestThatWasHeldBackUndoesALaterCommit` shows these. In each, the old request is the same bytes at the same moments as one that a stock client sends in ordinary use,
so any rule answers both alike. They would differ only if a request held something that the broker had just said. A commit echoes a generation, and from outside a group nothing at all.

| Case | Refusing it would mean |
|---|---|
| A plain client's higher commits, twice or four in a row, after it has gone back | From outside, a plain client could never commit after a reconnect. For a member a new generation would do, but every failover would then be a rebalance, against promise 4 |
| A plain `DeleteGroups`, twice, or after 15 minutes | KafkaJS could not delete a group. It opens a connection with that request, and does not ask again |
| A change from outside after a member's commit, by librdkafka or kafka-python | Their admin clients would report an error whenever they were connected before the consumers stopped, which is the usual order. Sarama, kafka-go and unknown clients are let through with them |
| A proxy passes a request on over a newer connection | No client could rewind from outside. A member would need a new generation for each rewind, and one that seeks whenever it is assigned partitions would never settle |

## A second look at those four

**A member's higher commits could be fixed, and for KafkaJS now are.** Demanding a new generation was built for all plain members. It works, but it makes every such member rebalance its group
at a second reconnect, which `TestCommitOnAConnectionThatWasHeldBackCannotUndoALaterOne` rightly forbids. The case needs a client that sends a commit before the last is answered. KafkaJS can,
and its group rebalances after a reconnect anyway. So its asking again now starts a new generation even for a higher offset (`TestAHastyMembersOldHigherCommitsUndoNoLaterOne`).
That costs it the one commit, so it may read a batch again.

**The rest stands.** Take two histories. In one the client gave a request up, and a later commit was acknowledged. In the other, the same request is its user's newest wish.
From outside a group a request holds nothing that the broker has said, so what reaches the broker can be the same in both, and it must refuse both or take both.
For a `DeleteGroups` from KafkaJS, a reset by librdkafka's admin client, or anything behind a proxy that speaks Kafka, refusing both ends the ordinary use.

A client that gives up usually closes its connection, so a broker could wait a moment for that end before it acts. We did not build it: whatever held the request back can hold the end back too.
