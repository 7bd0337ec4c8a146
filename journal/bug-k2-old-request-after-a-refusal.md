# K2, R3: an old request passes for a retry

**How it showed.** After a group had moved and 101 was acknowledged, a connection that had been held back delivered old commits one by one. The first was refused, and
the second taken for its retry. An old `DeleteGroups` erased the offset.

**Cause.** Whatever followed a refusal counted as sent because of it.

**Fix.** Only the same request again counts as a retry, and `DeleteGroups` is challenged too ([group-fencing.md](group-fencing.md)). The fourth different commit in a row
was still taken, for Sarama's sake. Now it is taken only if it lowers no offset, so no number of different old commits makes an offset step back.

**Tests.** `TestCommitsThatArriveOneByOneCannotOverwriteNewerOffsets`, `TestDeletionThatAProxyHeldBackCannotRemoveNewerOffsets`, `TestNoNumberOfOldCommitsLowersAnOffset`.

**Cost.** A client without TLS, SASL or `ApiVersions` that has gone back, and never sends the same commit twice, is refused until it does or has caught up.

## What the fix broke

KafkaJS sends no `ApiVersions` to a coordinator, and commits a `seek` at once. If that is refused it drops the seek, so on a group that had moved `admin.setOffsets` reported success and left the offset as it was.
Just after the move it was refused for its connection's age instead, and hung.
Two things now spare it the refusal. A commit that names a generation which began at this coordinator was sent after the move, whatever its connection.
And a `SyncGroup` that repeats the reply to a `JoinGroup` on the same connection shows that its client is there, as well as `ApiVersions` does.
The tests are `TestKafkaJSSetsTheOffsetsOfAGroupThatHasMoved`, `TestCommitInAGenerationThatBeganHereIsYoungerThanTheMove` and `TestMemberThatHasJoinedOverItsConnectionMayGoBackAtOnce`.

## What stays open, and why

`TestSameOldCommitTwiceCannotOverwriteNewerOffsets` shows it, as a known bug, and `TestNoRequestThatWasHeldBackUndoesALaterCommit` the related cases of [groups.md](../docs/groups.md). Take two histories, which begin alike: 101 is acknowledged.

1. An operator's tool opens a connection and rewinds to 5. If it is refused, it sends the same bytes again.
2. A client sent those bytes as often, long before. The network delivers the connection now, and each request just after the reply to the one before.

The broker sees the same bytes at the same moments, so any rule answers both alike. If it ever takes the commit, history 2 undoes 101. If it never does, nobody can rewind.
The histories differ only if a request holds something that the broker said on this connection. TLS and SCRAM have such a nonce, so **a secured cluster is not affected**, unless a proxy ends TLS.
A plain commit echoes a generation or epoch, and from outside a group nothing at all.

| Tried or weighed | Outcome |
|---|---|
| Ask for a repeat | Built. It leaves only a client that sends one request twice without waiting |
| Let differing requests only move offsets forward | Built. It leaves a commit that is higher than a later rewind |
| Challenge every first commit of a connection | It would stop a single held commit that undoes a rewind. But every plain client's first commit would fail in a healthy cluster, and the repeat remains |
| Raise the generation when a member changes its connection | A rebalance at every reconnect, and nothing for clients outside a group |
| Never take an unchallenged `DeleteGroups` | KafkaJS, which does not ask again, could not delete a group that has moved. The group must have been idle for 15 minutes, so the request was held for longer than TCP resends |
