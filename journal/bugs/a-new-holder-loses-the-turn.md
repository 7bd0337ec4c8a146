# A new holder of the transcript's turn lost it again

**How it showed.** `TestTheTranscriptIsNeverASecondBehindWhateverBecomesOfTheHolder` failed once on a busy machine. With the store's delays drawn afresh each time,
a compactor that took the turn from a broker lost it again in 61 of 2,236 plays. Acknowledgements then waited for a further change of hands.

**Cause.** The former holder's last confirmation lands after the change, so the new holder's first one fails. It had built its second image on the first by then,
and the third came too late for the other nodes' patience.

**Fix.** An image follows an unconfirmed one only while the stored cursor is still the one that this would replace. The turn was then kept in all of 1,125 plays.

**Test.** `TestNoImageIsBuiltOnOneWhoseConfirmationHasLost`.

**Cost.** None.
