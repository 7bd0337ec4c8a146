# Promise 70: one damaged value stops every new topic

**How it showed.** A bit was flipped in the catalog's value of a schema that nothing used. A topic that was created 15 s later was confirmed, but acknowledged no event in 30 s.
Older topics went on. Once the value was put back, so did the new one, and nothing was lost.

**Cause.** A restore goes back to before such a value, so it would lose the new topic ([A5](a5-restore-undoes-deletions.md)). Its acknowledgements therefore wait for the transcript.

**Fix.** A restore now [carries such topics over](new-topics-beside-a-damaged-value.md), so their events wait only for their own topic's value.

**Tests.** `TestATopicThatIsCreatedBesideADamagedValueTakesEvents`, `TestEventsAreAcknowledgedBesideADamagedValueOnlyIfARestoreWouldKeepTheirTopic`.

**Cost.** None.

**A bug of that fix.** Carrying over needs an earlier image that lacks nothing. If the value was damaged before a cluster's first image, events were acknowledged though a restore found "no backup".
Until the transcript has once been whole, no event, new topic or schema is confirmed: `TestNothingIsConfirmedWhileEveryImageLacksAValue`. That is stricter than needed where the transcript
starts afresh beside older images, as after a damaged cursor or an upgrade from level 1. A value that was only misread holds nothing up for long: `TestAFirstImageThatMisreadsAValueHoldsEventsUpOnlyUntilItIsReadWell`.

That stall is [narrowed](afresh-beside-a-damaged-value.md).

**Still open below level 3,** where the `tarn restore` of `ea5e78b` may be used, and would lose those events: `TestAtLevelTwoEventsOfANewTopicAreAcknowledgedBesideADamagedValue`.
