# X10: the old password outlived a change by `kafka-configs`

**How it showed.** After `SCRAM-SHA-256=[password=...]`, the old password still logged in by SCRAM-SHA-512, and the other way round.

**Cause.** Tarn makes two credentials of one password, and `AlterUser` replaced one.

**Fix.** Replacing a credential deletes those that Tarn made. They are known by their salt of 16 bytes, so users of earlier releases are covered, and no format changes.

**Test.** `TestReplacingOneCredentialEndsTheOldPasswordForBothMechanisms`.

**Cost.** After such a change the user has only the mechanism that was named. A client that itself chooses 16-byte salts and 4,096 iterations must set both again.
A password that was half replaced under an earlier release works until the next change.
