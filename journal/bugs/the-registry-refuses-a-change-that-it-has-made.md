# The registry answered 403 to a change that it had made

**Who found it.** Independent testing of [the fix that caused it](../permissions-at-each-commit.md).

**How it showed.** A user's ACL was deleted while their deletion and their registration waited for a paused store. Both got 403, and both were in effect.

**Cause.** The gate replaced every reply that rested on a lost right. Only Kafka's replies had the exception for receipts.

**Fix.** The registry marks a reply with `gate.Receipt` if its request came to a commit, and either succeeded or has an unknown outcome.
Marking whole routes would have been simpler, but a refusal for incompatibility quotes the stored schema.

**The same mistake elsewhere.** A commit whose answer is lost is sent again. If that second try was vetoed, the veto was the answer, though the first might still arrive. It is now an unknown outcome.

**Cost.** None.

**Test.** `TestAChangeIsRefusedOnlyIfItWasNotMade`.
