# Deleting any topic failed other topics' groups, and a KafkaJS rewind reported success undone

**Who found it.** Independent testing of clients and connectors.

**How it showed.** KafkaJS's `admin.setOffsets` rewound 300 partitions while an unrelated topic was deleted. In 14 of 14 calls it resolved with about 290 partitions where they were, so a replay skipped their events.
A restart of one of three catalog members did the same in 3 of 12. [A member that never reads](librdkafka-member-never-starts.md) and [a dead member that stays](dead-member-keeps-its-partitions.md) had the same trigger.

**Cause.** Each write of offsets compared the key that every deletion of a topic rewrites, so that no offset would be confirmed for a topic's old id. After any deletion the write failed.
The coordinator then dropped the group, and refused its whole batch and every waiting join. KafkaJS commits one seek after another, and drops the rest at the first error.

**Fix.** A group is not disturbed by what does not concern it.

- A group's write depends on its own head alone. The comparison of the topics is a separate part of the same transaction, and fails nothing. If it does not hold, the broker reads the topics before it answers.
  Only an offset whose topic has gone is then refused, with `UNKNOWN_TOPIC_OR_PARTITION`. It stays under the dead id until the group's next snapshot, where nobody can see it.
- During a run of seeks, a write of unknown outcome is sent again, as the same compare-and-swap, for up to 25 s. If that conflicts, the broker reads whether the first one landed.

**Options that were only argued.**

| Option | Why not |
|---|---|
| Decide the batch again after a conflict | The roster has changed in memory by then, and joins wait in it. Twenty deletions a second could also starve it |
| Compare each committed topic's own key | A transaction has 128 comparisons, for all groups together. A changed setting would fail it too |
| Send every unknown write again | A broker that has lost the catalog would hold its members for 25 s, past their sessions. Other clients send a commit again by themselves |

**A trap.** The head alone does not tell whether a write landed. Two writes that one broker plans from one state can have the same head, and differ only in their offsets. So every value is compared.

**Cost.** One more comparison in each transaction of groups, and one fewer in each of its writes. After a deletion, one read of the topics for each broker, which its groups' next writes wait for.
While the catalog is away, a group in a run of seeks gets its errors after 25 s, and not after 2 s.

**What is left.** A rewind is still cut short if [its coordinator dies, or the store is away for 25 s](../../docs/reference/limits/wrong-kafkajs-rewind-loses-its-coordinator.md).
Independent testing of the fix found that [a pause of the whole catalog](../staleness-is-one-value.md) still does it too: in 2 of 16 calls, where it had been 10 of 10.
The broker then counts as having been away, and refuses the older connection. Or a read in the same batch times out first.

**Tests.** `TestDeletingAnotherTopicFailsNoCommitAndNoWaitingJoin`, `TestACommitFailsOnlyInTheTopicThatWasDeleted` and `TestARunOfSeeksOutlastsWritesOfUnknownOutcome`, in `internal/stream/group`, fail without the fix.
`TestASeekThatIsSentAgainCannotUndoALaterCommit` and `TestAnEarlierWriteThatLandsLateDoesNotPassForASeek` guard the resending.
