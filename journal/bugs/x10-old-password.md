# X10: the old password outlived a change by `kafka-configs`

**How it showed.** After `SCRAM-SHA-256=[password=...]`, the old password still logged in by SCRAM-SHA-512, and the other way round.

**Cause.** Tarn makes two credentials of one password, and `AlterUser` replaced one.

**Fix.** Replacing a credential deletes those that Tarn made. They are known by their binary salt of 24 bytes, or 16, so users of earlier releases are covered, and no format changes.

This showed a second leak. The made-up salt of a user who does not exist had 16 bytes, and those of `tarn user set` have 24, so a stranger could tell who exists. Both now have 24.

**Tests.** `TestReplacingOneCredentialEndsTheOldPasswordForBothMechanisms`, and `TestAPasswordThatTarnSetEndsWithEitherCredential` through the real command.

**Cost.** After such a change the user has only the mechanism that was named. The same goes for credentials that another franz-go program made with 4,096 iterations.
A password that was half replaced under an earlier release works until the next change.
