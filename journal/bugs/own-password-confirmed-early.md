# `tarn user set` confirmed one's own password before the bucket had it

**How it showed.** An independent tester of the operator's tools found it. With the store away, `tarn user set admin` exited 0 in half a second. The catalog was then lost, and the restore brought the old password back.

**Cause.** The change ends the connection that its reply would use. The command took a login with the new password for success, though that shows only that the change is in effect.

**Fix.** After that login it deletes the ACLs of a user who does not exist. Like every change, that is confirmed only once the bucket has all that came before it.

**Cost.** One more request.

**Test.** `TestOnesOwnPasswordIsNotConfirmedBeforeTheBucketHasIt`, in `test/security`.
