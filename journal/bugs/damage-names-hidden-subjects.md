# Damage to the registry told every user the names of hidden subjects

**How it showed.** It was found by [reading the new code](../security-review-of-new-code.md). While one subject's value was damaged, any user who asked for something missing was told the damaged keys, which hold subjects' names.

**Cause.** `Set.Damage` takes the place of "not found", and its text went into the reply.

**Fix.** Only a super user gets the details. Others are told that some of the registry cannot be read.

**Test.** `TestDamageToAHiddenSubjectDoesNotGiveAwayItsName`. **Cost.** None.
