# Promise 70: one damaged value stops every new topic

**How it showed.** A bit was flipped in the catalog's value of a schema that nothing used. A topic that was created 15 s later was confirmed, but acknowledged no event in 30 s.
Older topics went on. Once the value was put back, so did the new one, and nothing was lost.

**Cause.** A restore goes back to before such a value, so it would lose the new topic ([A5](bug-a5-restore-undoes-deletions.md)). Its acknowledgements therefore wait for the transcript.

**Still open.** No fix was tried yet. To acknowledge all the same would lose those events with the whole catalog, so a fix has to get the new topic into the bucket.

**Test.** `TestATopicThatIsCreatedBesideADamagedValueTakesEvents` shows it, as a known bug.
