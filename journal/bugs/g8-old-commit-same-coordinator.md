# G8, P13: an old commit undid a newer one at the same coordinator

**How it showed.** A member committed 9 over a new connection. Its earlier commit of 5 then arrived over the old one, and the group's offset was 5.

**Cause.** A connection was compared only with the writes of *other* coordinators.

**Fix.** Connections are numbered as they are accepted. `group.commitOrder` keeps the newest over which each member has committed, and an older one gets
`NOT_COORDINATOR` and is closed. Clients outside any generation have no id, so for them the number is kept for each partition, and for the group's deletion.
The record is the broker's and not the group's, because a group leaves memory after every failed write. It is bounded, and what it forgets counts as new.

A connection that was itself held back gets a later number than it deserves. Where the client has not shown that it is there, a change that follows
one over another connection now gets [the challenge](../group-fencing.md) also in a group that never moved.

**Tests.** `TestCommitOverAnOlderConnectionCannotUndoALaterOne`, `TestCommitOnAConnectionThatWasHeldBackCannotUndoALaterOne`,
`TestDeletionsAndCommitsFromOutsideKeepTheirOrder`, `TestCommitOrderIsBoundedAndForgetsSafely`.

**Cost.** Of two clients outside a group that change the same offset, the one with the older connection gets one retriable error and reconnects. No format changes.
Java's clients, and the consumers of librdkafka and kafka-python, retry that unseen. The admin clients of the last two report it, and the caller must ask again; in one run of two, librdkafka's
next call got no answer for 50 s. KafkaJS's first `deleteGroups` on a new admin client fails if the same coordinator has deleted a group of that name before, since it could be the earlier deletion's lost twin.
