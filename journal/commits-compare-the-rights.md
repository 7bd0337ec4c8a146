# A commit of events compares the rights

**Status:** stands.

**The problem.** A batch's right was [last checked after its upload](bugs/a-slow-upload-outlasts-a-revocation.md). A transaction that stalled could then store it 8 s after a revocation, where promise 58 says five.

**How we knew.** A test that was expected to fail stalled the catalog for 7 s.

## The rule

- A writer reports, with each stored offer, the revision of the users and ACLs by which it has judged the batches. It judges again at each change of those.
- A sequencer sends only entries that are judged by rights as new as its own, and the transaction compares that revision.
- So a change makes the transactions under way conflict. They are sent again with the same bytes: no cut, and no PUT.
- If a sealed entry has lost a batch, or its writer does not answer, the tenure starts over. A cut will not do, since an earlier send may have landed.
- Changes of users and ACLs are 20 ms or five round trips apart, at most 500 ms, as deletions of topics are.

| Option | Verdict |
|---|---|
| Void every open claim at a change | Argued. Each grant would cost every band a PUT |
| Keep sparing a batch for four seconds | Argued. A transaction that is sent just after the revocation compares the new revision, and can still stall |
| Compare only the authors' accounts | Argued. No change would disturb others, but a transaction would need a condition for each user |
| A key that only revocations move | Argued. Grants would be free, for a new stored key and a rule for what counts as a revocation |
| **Compare the one revision, and judge again** | Chosen. Nothing stored changes |

## What it costs

An open cluster pays nothing. A secured one has one more condition in each transaction, and a conflict and a read at each change. It makes at most 50 changes of rights a second; one request's ACLs are one change.
A writer whose copy of the rights lags holds up its offers, and its band may start over. These costs were not measured.

**Tests,** in virtual time: `TestABatchIsNotCommittedLongAfterItsRightEndedWhileItsCommitStalled` and `TestEventsAreCommittedWhileACLsChangeWithoutAPause`.
The first used to end the right by a clock, of which no catalog can know. It now adds an ACL.
