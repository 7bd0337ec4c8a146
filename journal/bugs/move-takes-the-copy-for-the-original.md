# A move left a reachable original unmarked, and said nothing

**How it showed.** Independent testing of [the moved mark](restore-takes-the-bucket-from-before-a-move.md) pointed a broker's proxy at the copy before the move. A restore then took the original.

**Cause.** An address that led to the new bucket counted as a success, and ended the tries of the others.

**Fix.** Only a stored mark does that. A move that stores none always says so, even if every address leads to the new bucket, as when it is run a second time.

**Test.** `TestAnAddressThatLeadsToTheCopyDoesNotPassForTheOriginal`.
