# One user's large union reads held up another's

**Who found it.** Independent testing of tables. [An earlier fix](costly-tail-holds-up-small-ones.md) covered only small tails.

**How it showed.** While one user's large tails waited for the store, another's got 503 (promises 40, 103).

**Cause.** Slots were shared out among users, but the encoder's memory was not. A batch took all that it would ever need before its first GET, so two or three filled it, and each of that user's parts had a place in the line.

**Fix.** A batch first takes room for its blocks as stored, of which one user can fill half. It takes the rest once it has them. A user has only as many batches under way as would fit if it were alone, so another waits for those few at most, and never for their reads.

**Not chosen.** Half of the whole memory for each user is simpler, but halves the speed of a user who is alone.

**Cost.** Blocks that hardly compress are fetched fewer at a time. Not measured. Two users whose reads both hang can still fill the first step until those time out.

**Test.** `TestALargeTailDoesNotWaitBehindAnotherUsersLargeTails`.

**Still open.** Those two users: `TestALargeTailDoesNotWaitBehindTheHungReadsOfTwoUsers`.
