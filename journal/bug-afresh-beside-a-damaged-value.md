# A damaged value stopped all topics when the transcript began afresh (narrowed)

**How it showed.** In a test: a user's value was damaged, the cluster was raised from level 1, and no event was acknowledged any more, though the bucket had that value.
Found by the author, as a cost of [another fix](bug-p70-new-topic-beside-a-damaged-value.md).

**Cause.** Nothing is confirmed until the transcript has once lacked no value, and its first image looked only in the catalog.

**Fix.** The first image takes a damaged value from an older image of its epoch, if that has it at the same revision and it passes its check (`recovery/backup/borrow.go`). The damage is still reported.

**Tests.** `TestAValueThatOlderImagesHaveStopsNoTopicWhenTheTranscriptBeginsAfresh`, `TestAValueThatABackupHasStopsNoTopicWhenTheCursorIsDamagedToo` and `TestAnEarlierValueDoesNotPassForADamagedOneWhenTheTranscriptBeginsAfresh`.

**Cost.** Nothing new is stored. Beside a damaged value, the first image can be 30 s later, and its node holds older images in memory meanwhile. It looks only once.

**Still open** if no image has the value, as when it was damaged as soon as it was written: `TestAValueThatNoImageHasStopsNoTopicWhenTheTranscriptBeginsAfresh`, expected to fail.
Not tried: to let events go on whenever a restore could go back to an older image. That may be a root of level 1, and carrying topics over from one has not been shown to be safe.
