# One user's quota debt muted other users

**How it showed.** It was found by [reading the new code](../security-review-of-new-code.md). With a default quota for each client id, a user who had made up 32,768 ids went over the quota, and another user's first request waited 19 s.

**Cause.** Once a broker had that many meters, all further clients shared one, whoever their user was.

**Fix.** A user starts at most 8,192 meters, and that user's further clients share one that is theirs alone.

**Test.** `TestAUserWhoMakesUpClientIDsPassesNoDebtToAnother`.

**Cost.** A user with more client ids than that on one broker is throttled harder. In an open cluster all are one user, as before.
