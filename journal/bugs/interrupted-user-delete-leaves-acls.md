# An interrupted `tarn user delete` left ACLs that running it again did not remove

Found by an independent tester of the operator's tools, while reading.

**How it showed.** The command deletes the user, and then their ACLs. If it was killed in between, a second run only said that there is no such user. The ACLs passed to the next user of that name.

**Cause.** Kafka's protocol has no request that does both, and the second run stopped at the missing user.

**Fix.** It now deletes the ACLs of a user who is gone, and succeeds if there were any. `*` is no user, so the ACLs for everybody stay.
Deleting the ACLs first was only argued: an interruption would leave a user without their denials.

**Cost.** The command also deletes ACLs that were given to a name before its user was made. Until it is run again, the ACLs are still there.

**Test.** `TestDeletingAUserAgainFinishesAnInterruptedDeletion`, in `test/security`.
