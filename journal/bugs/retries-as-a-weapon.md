# Old retries of one topic starved all others', and a writer can check a guess of an event

Both were found by [reading the new code](../security-review-of-new-code.md).

**How it showed.** A batch of a hundred bytes with an old sequence number makes a broker search up to 64 MiB. Sixteen for one topic made another topic's true retry time out.

**Cause.** A broker's four searches were taken in order of arrival.

**Fix.** They are shared by topic (`fair.Slots`): one gets half, and a newcomer gets the next that is free. A batch does not know its user, so one with several topics can still slow others.

**Test.** `TestAFloodOfOldRetriesHoldsUpNoOtherTopics`. **Cost.** One topic's old retries are looked for two at a time, and not four.

Write was also enough to [check an exact guess of an event](a-writer-can-test-a-guess.md).
