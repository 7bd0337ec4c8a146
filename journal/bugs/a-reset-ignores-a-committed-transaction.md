# A reset ignored offsets that a transaction had just committed

**How it showed.** Independent testing of the operator's tools found it. A job committed offset 15 in a transaction, and closed. Within 5 s, `tarn group reset --to +1` moved it from "10" to 11.
`tarn group describe` showed 10 too, and a topic with only such an offset did not count as the group's.

**Cause.** Only OffsetFetch asked the ledger before it answered. All else saw a transaction's offsets once the coordinator had settled them unprompted.

**Fix.** Every position and every commit settles first, and fails if the ledger cannot be read. Settling changes the group's revision, so a plan has the coordinator store that, and then reads the group again.
A reset is refused where an open transaction has staged an offset, since that could then commit its events without it.

**Not chosen.** Telling groups of each decision, which would add a write to every commit, and could still be late.

**Cost.** Only for a group with staged offsets: one read of the ledger for each description and each batch of plain commits. A reset waits for a dead job's transaction to time out.

**Tests.** `TestAResetStartsFromTheOffsetsOfATransactionThatHasJustCommitted`, `TestAResetDoesNotOverrideATransactionThatItsPlanDidNotShow` and `TestAPositionHasTheOffsetsOfATransactionThatHasJustCommitted`.
